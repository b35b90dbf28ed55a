#include "control/record_exchange.h"

#include "base/byte_io.h"

namespace sigedge::control {
namespace {

constexpr std::size_t kRecordPageSize = std::size_t{64} << 10;
constexpr const char* kCurrentMarkerName = "current";
constexpr Duration kPushReplyTimeout = 3s;

// Returns the next page, and advances `entry` past it.
NamedValues take_record_page(NamedValues::const_iterator& entry, NamedValues::const_iterator end) {
  NamedValues page;
  for (std::size_t size = 0; entry != end && size < kRecordPageSize; ++entry) {
    size += entry->first.size() + entry->second.size();
    page.insert(*entry);
  }
  return page;
}

}  // namespace

std::string_view get_failure_domain(const StoreNode& store, const std::vector<StoreNode>& stores) {
  std::set<std::string_view> zones;
  for (const StoreNode& other : stores) zones.insert(other.zone);
  return zones.size() >= kReplicaCount ? store.zone : store.name;
}

void RecordServer::set_records(const AdminRecords& records, bool is_current, bool is_incomplete) {
  NamedValues values = records.get_values();
  const std::lock_guard lock(mutex_);
  digest_ = records.get_digest();
  is_current_ = is_current;
  is_incomplete_ = is_incomplete;
  values_.swap(values);
}

Bytes RecordServer::answer_request(ByteView request, net::NodeRole requester) const {
  const std::lock_guard lock(mutex_);
  if (requester == net::NodeRole::kAdmin) has_admin_request_ = true;
  const bool needs_current =
      requester != net::NodeRole::kStore && requester != net::NodeRole::kAdmin;
  if (!digest_ || (needs_current && !is_current_)) return {};
  if (is_current_) return make_record_reply(request, *digest_, values_, kCurrentMarkerName);
  return make_record_reply(request, *digest_, values_, is_incomplete_ ? kIncompleteMarkerName : "");
}

Bytes make_record_reply(ByteView request, std::uint64_t digest, const NamedValues& values,
                        std::string_view marker_name) {
  ByteReader reader(request);
  const std::uint64_t known_digest = reader.read_u64();
  const std::string_view last_name = to_string_view(reader.read_remaining());
  auto entry = known_digest == digest ? values.end() : values.upper_bound(last_name);
  NamedValues page = take_record_page(entry, values.end());
  if (!marker_name.empty() && entry == values.end()) page.try_emplace(std::string(marker_name));
  Bytes reply;
  ByteWriter writer(reply);
  writer.write_u64(digest);
  writer.write_u8(entry != values.end() ? 1 : 0);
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
    source.name = store.name;
    source.known_digest = digest;
    source.channel.emplace(
        loop, store.address,
        net::ChannelOptions{.tls_context = tls_context,
                            .peer_roles = {net::NodeRole::kStore, net::NodeRole::kProxy,
                                           net::NodeRole::kGateway, net::NodeRole::kListener},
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
  Result<NamedValues> page = decode_named_values(to_string_view(reader.read_remaining()));
  const bool is_current = page && page->erase(kCurrentMarkerName) != 0;
  const bool is_incomplete = page && page->erase(kIncompleteMarkerName) != 0;
  if (!last_name || !reader.is_valid() || !page || !on_page_(*page, is_last)) return;

  last_progress_time_ = net::read_monotonic_time();
  if (last_name->empty()) source.first_page_digest = digest;
  if (is_last) {
    source.known_digest = source.first_page_digest;
    if (is_incomplete) incomplete_names_.insert(source.name);
    answers_[source.name] = is_current;
  } else if (!page->empty() && page->rbegin()->first > *last_name) {
    request_page(source, page->rbegin()->first);
  }
}

Result<> push_records(const std::shared_ptr<const net::TlsContext>& tls_context,
                      const PushTarget& target, const NamedValues& first_values,
                      const AdminRecords& records) {
  net::EventLoop loop;
  std::optional<Error> error;
  std::optional<std::uint64_t> digest;
  net::MessageChannel channel(
      loop, target.admin_address,
      {.tls_context = tls_context,
       .peer_roles = {target.role},
       .peer_name = target.name,
       .alpn = kRecordPushAlpn},
      {.on_message = [&](ByteView reply) { digest = ByteReader(reply).read_u64(); },
       .on_close = [&](const Error& reason) { error = reason; }});
  loop.run_until([&] { return error || channel.is_open(); }, kPushReplyTimeout);

  auto entry = records.get_values().begin();
  NamedValues page = first_values;
  do {
    digest.reset();
    if (channel.send_message(to_byte_view(encode_named_values(page)))) {
      loop.run_until([&] { return error || digest; }, kPushReplyTimeout);
    }
    if (!digest) return make_error("cannot push records: {}", error ? error->message : "timed out");
    page = take_record_page(entry, records.get_values().end());
  } while (digest != records.get_digest() && !page.empty());
  return {};
}

}  // namespace sigedge::control
