#include "control/record_exchange.h"

#include "base/byte_io.h"

namespace sigedge::control {
namespace {

constexpr std::size_t kRecordPageSize = std::size_t{64} << 10;

}  // namespace

void RecordServer::set_records(const AdminRecords& records) {
  NamedValues values = records.get_values();
  const std::lock_guard lock(mutex_);
  digest_ = records.get_digest();
  values_.swap(values);
}

Bytes RecordServer::answer_request(ByteView request) const {
  ByteReader reader(request);
  const std::uint64_t known_digest = reader.read_u64();
  const std::string_view last_name = to_string_view(reader.read_remaining());
  const std::lock_guard lock(mutex_);
  if (!digest_) return {};

  auto entry = known_digest == digest_ ? values_.end() : values_.upper_bound(last_name);
  NamedValues page;
  for (std::size_t size = 0; entry != values_.end() && size < kRecordPageSize; ++entry) {
    size += entry->first.size() + entry->second.size();
    page.insert(*entry);
  }
  Bytes reply;
  ByteWriter writer(reply);
  writer.write_u64(*digest_);
  writer.write_u8(entry != values_.end() ? 1 : 0);
  writer.write_bytes(to_byte_view(encode_named_values(page)));
  return reply;
}

RecordFetcher::RecordFetcher(net::EventLoop& loop,
                             const std::shared_ptr<const net::TlsContext>& tls_context,
                             const std::vector<StoreNode>& stores, std::uint64_t digest,
                             PageCallback on_page)
    : on_page_(std::move(on_page)) {
  for (const StoreNode& store : stores) {
    Source& source = sources_.emplace_back();
    source.known_digest = digest;
    source.channel.emplace(
        loop, store.address,
        net::ChannelOptions{.tls_context = tls_context,
                            .peer_roles = {net::NodeRole::kStore},
                            .peer_name = store.name,
                            .alpn = kRecordAlpn},
        net::ChannelCallbacks{
            .on_open = [&source](const net::CertificateInfo&) { request_page(source, ""); },
            .on_message = [this, &source](ByteView reply) { handle_reply(source, reply); }});
  }
}

void RecordFetcher::request_records() {
  for (Source& source : sources_) {
    if (!source.last_name) request_page(source, "");
  }
}

void RecordFetcher::request_page(Source& source, const std::string& last_name) {
  Bytes request;
  ByteWriter writer(request);
  writer.write_u64(source.known_digest);
  writer.write_bytes(to_byte_view(last_name));
  if (source.channel->send_message(request)) source.last_name = last_name;
}

void RecordFetcher::handle_reply(Source& source, ByteView reply) {
  const std::optional<std::string> last_name = std::exchange(source.last_name, std::nullopt);
  ByteReader reader(reply);
  const std::uint64_t digest = reader.read_u64();
  const bool is_last = reader.read_u8() == 0;
  const Result<NamedValues> page = decode_named_values(to_string_view(reader.read_remaining()));
  if (!last_name || !reader.is_valid() || !page || !on_page_(*page, is_last)) return;

  last_progress_time_ = net::read_monotonic_time();
  if (last_name->empty()) source.first_page_digest = digest;
  if (is_last) {
    source.known_digest = source.first_page_digest;
  } else if (!page->empty() && page->rbegin()->first > *last_name) {
    request_page(source, page->rbegin()->first);
  }
}

}  // namespace sigedge::control
