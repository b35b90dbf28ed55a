#include "control/revocations/record_exchange.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "net/file.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReplyTimeout = 10s;

fs::path get_batch_directory(const std::string& path) {
  return fs::path(path).replace_filename("revocations");
}

// A batch's file has its ID as its name. Files with an extension are temporary or damaged.
std::set<std::string> list_batch_files(const fs::path& directory) {
  std::set<std::string> names;
  std::error_code error;
  for (const auto& file : fs::directory_iterator(directory, error)) {
    if (!file.path().has_extension()) names.insert(file.path().filename());
  }
  return names;
}

std::string read_change_times(const std::string& path) {
  std::string text;
  for (const fs::path& file : {fs::path(path), get_batch_directory(path)}) {
    struct stat status {};
    stat(file.c_str(), &status);
    text += fmt::format("{}.{:09}\n", status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return text;
}

}  // namespace

Result<std::optional<NamedValues>> load_records(const std::string& path, AdminRecords& records) {
  const fs::path directory = get_batch_directory(path);
  for (const std::string& name : list_batch_files(directory)) {
    if (records.get_records().contains(std::strtoull(name.c_str(), nullptr, 16))) continue;
    std::ostringstream bytes;
    bytes << std::ifstream(directory / name).rdbuf();
    if (const Result<bool> merged = records.merge_value("", bytes.view()); !merged) {
      service::log_error("revocation file ignored",
                         {{"path", (directory / name).string()}, {"error", merged.error()}});
      std::error_code error;
      fs::rename(directory / name, directory / (name + ".damaged"), error);
    }
  }
  Result<std::optional<NamedValues>> values = read_value_file(path);
  if (!values || !*values) return values;
  for (const auto& [name, value] : **values) std::ignore = records.merge_value(name, value);
  return values;
}

Result<> save_records(const std::string& path, const NamedValues& values,
                      const Revocations& revocations) {
  const fs::path directory = get_batch_directory(path);
  std::set<std::string> superseded_names = list_batch_files(directory);
  std::error_code error;
  for (const Revocations::Bucket& bucket : revocations.buckets) {
    for (const auto& batch : bucket) {
      const std::string name = fmt::format("{:016x}", batch->id);
      if (!batch->has_signature || superseded_names.erase(name) != 0) continue;
      fs::create_directory(directory, error);
      Result<> written =
          net::write_file_atomically(directory / name, batch->bytes, 0600, net::IfExists::kReplace);
      if (!written) return written;
    }
  }
  for (const std::string& name : superseded_names) fs::remove(directory / name, error);
  return write_value_file(path, values);
}

Result<> mark_records_intact(const std::string& path) {
  return net::write_file_atomically(path + ".times", read_change_times(path), 0600,
                                    net::IfExists::kReplace);
}

bool has_intact_records(const std::string& path) {
  const Result<std::string> times = net::read_text_file(path + ".times");
  return times && *times == read_change_times(path);
}

RecordLink::RecordLink(net::EventLoop& loop,
                       const std::shared_ptr<const net::TlsContext>& tls_context,
                       RecordReplica& replica, RecordPeer peer, ReplyCallback on_reply)
    : replica_(replica),
      peer_(std::move(peer)),
      on_reply_(std::move(on_reply)),
      reply_deadline_(net::read_monotonic_time() + kReplyTimeout),
      channel_(loop, peer_.address,
               {.tls_context = tls_context,
                .peer_roles = {peer_.role},
                .peer_name = peer_.name,
                .alpn = kRecordAlpn,
                .fallback_alpns = {kLegacyFetchAlpn},
                .cross_cell_alpns =
                    std::vector<std::string>(peer_.is_in_other_cell ? 1 : 0, kRecordAlpn)},
               {.on_open =
                    [this](const net::CertificateInfo&) {
                      reply_deadline_ = kNoDeadline;
                      legacy_fetch_ = {};
                      start_exchange();
                    },
                .on_message = [this](ByteView reply) { handle_reply(reply); },
                .on_close = [this](const Error&) { reply_deadline_ = kNoDeadline; }},
               [this](const Error&) { reply_deadline_ = kNoDeadline; }) {}

void RecordLink::start_exchange() {
  if (net::read_monotonic_time() >= reply_deadline_) {
    reply_deadline_ = kNoDeadline;
    channel_.reconnect();
  }
  if (is_busy()) return;
  digests_.reset();
  send_request(is_legacy() ? legacy_fetch_.make_request() : replica_.make_request());
}

void RecordLink::send_request(ByteView request) {
  if (channel_.send_message(request)) reply_deadline_ = net::read_monotonic_time() + kReplyTimeout;
}

void RecordLink::handle_reply(ByteView reply) {
  reply_deadline_ = kNoDeadline;
  if (is_legacy()) {
    const bool has_more = legacy_fetch_.handle_reply(replica_, peer_, reply);
    return has_more ? send_request(legacy_fetch_.make_request()) : on_reply_({});
  }
  const std::optional<RecordReplica::Response> response = replica_.handle_message(peer_, reply);
  if (!response) return on_reply_(Error{"malformed reply"});
  const std::pair digests(replica_.get_records().get_digest(), response->peer_digest);
  if (digests.first != digests.second && std::exchange(digests_, digests) != digests)
    send_request(response->message);
  on_reply_(response->error);
}

void update_record_links(std::map<std::string, RecordLink>& links,
                         const std::vector<RecordPeer>& peers, net::EventLoop& loop,
                         const std::shared_ptr<const net::TlsContext>& tls_context,
                         RecordReplica& replica, const RecordLink::ReplyCallback& on_reply) {
  std::erase_if(links, [&](const auto& link) {
    return std::ranges::count(peers, link.second.get_peer()) == 0;
  });
  for (const RecordPeer& peer : peers) {
    links.try_emplace(peer.name, loop, tls_context, replica, peer, on_reply)
        .first->second.start_exchange();
  }
}

}  // namespace sigedge::control
