#include "control/etcd/etcd_client.h"

#include <algorithm>

#include "crypto/system_random.h"

namespace sigedge::control {
namespace {

// The timeout doubles while members do not answer, so that clients do not keep an overloaded
// cluster busy with requests that they then abandon.
constexpr Duration kMinResponseTimeout = 1500ms;
constexpr Duration kMaxResponseTimeout = 6s;
constexpr Duration kProbeInterval = 2s;

}  // namespace

EtcdClient::EtcdClient(net::EventLoop& loop, std::vector<SocketAddress> members,
                       std::shared_ptr<const net::TlsContext> tls_context)
    : loop_(loop),
      members_(std::move(members)),
      tls_context_(std::move(tls_context)),
      member_index_(get_system_random().generate_u64() % members_.size()),
      response_timeout_(kMinResponseTimeout),
      timer_(loop, [this] { handle_timeout(); }) {}

void EtcdClient::set_members(std::vector<SocketAddress> members) {
  const SocketAddress current_member = members_[member_index_];
  members_ = std::move(members);
  member_index_ = std::ranges::find(members_, current_member) - members_.begin();
  if (member_index_ < members_.size()) return;
  if (is_connected_) {
    // The watches use it, and only the requests to it reveal its failure.
    members_.push_back(current_member);
    return;
  }
  member_index_ = 0;
  connection_.reset();
  if (!queue_.empty()) start_request();
}

void EtcdClient::send_request(EtcdRequest request, ResponseCallback callback) {
  queue_.push_back({std::move(request), std::move(callback)});
  if (queue_.size() == 1) start_request();
}

void EtcdClient::list_prefix(const std::string& prefix, ResponseCallback callback) {
  list_next_page(prefix, std::make_shared<EtcdResponse>(), std::move(callback));
}

void EtcdClient::list_next_page(const std::string& prefix,
                                const std::shared_ptr<EtcdResponse>& list,
                                ResponseCallback callback) {
  const std::string previous_key = list->entries.empty() ? "" : list->entries.back().key;
  send_request(make_list_request(prefix, list->revision, previous_key),
               [this, prefix, list, callback = std::move(callback)](Result<EtcdResponse> page) {
                 if (!page) return callback(page.error());
                 if (list->revision == 0) list->revision = page->revision;
                 std::ranges::move(page->entries, std::back_inserter(list->entries));
                 if (page->has_more) return list_next_page(prefix, list, callback);
                 callback(std::move(*list));
               });
}

std::unique_ptr<EtcdConnection> EtcdClient::open_connection(
    EtcdConnection::Callbacks callbacks) const {
  return std::make_unique<EtcdConnection>(loop_, members_[member_index_], *tls_context_,
                                          std::move(callbacks));
}

void EtcdClient::start_request() {
  if (!connection_) {
    connection_ = open_connection(
        {.on_progress = [this](const auto& response) { handle_progress(response); },
         .on_failure = [this](const Error& reason) { handle_member_failure(reason); }});
  }
  is_probing_ = !is_connected_ || queue_.front().request.path.empty() ||
                net::read_monotonic_time() >= next_probe_time_;
  connection_->send_request(is_probing_ ? make_write_probe_request() : queue_.front().request);
  // With no other member to try, abandoning the request early gains nothing.
  timer_.start_after(members_.size() == 1 ? kMaxResponseTimeout : response_timeout_);
}

void EtcdClient::finish_request(Result<EtcdResponse> result) {
  const ResponseCallback callback = std::move(queue_.front().callback);
  queue_.pop_front();
  if (queue_.empty()) {
    if (!is_connected_) next_probe_time_ = net::read_monotonic_time() + kProbeInterval;
    timer_.start_at(next_probe_time_);
  } else {
    start_request();
  }
  callback(std::move(result));
}

void EtcdClient::handle_progress(const service::ParsedHttpMessage& response) {
  if (queue_.empty()) return handle_member_failure({"response without a request"});
  if (!response.is_complete) return timer_.start_after(kMaxResponseTimeout);
  Result<EtcdResponse> result = parse_etcd_response(response.body);
  // 400 and 404 concern one request, unless that is the probe. 429 means a full database or too
  // many requests.
  const bool is_invalid = response.status == 400 || response.status == 404;
  if (!result && (is_probing_ || !is_invalid))
    return handle_member_failure(result.error(), is_invalid || response.status == 429);
  is_connected_ = is_answering_ = true;
  response_timeout_ = kMinResponseTimeout;
  if (is_probing_) {
    next_probe_time_ = net::read_monotonic_time() + kProbeInterval;
    if (!queue_.front().request.path.empty()) return start_request();
  }
  finish_request(std::move(result));
}

void EtcdClient::handle_timeout() {
  // An empty request consists of the probe alone.
  if (queue_.empty()) return send_request({}, [](const auto&) {});
  response_timeout_ = std::min(response_timeout_ * 2, kMaxResponseTimeout);
  handle_member_failure({"request timed out"});
}

void EtcdClient::handle_member_failure(const Error& reason, bool has_answered) {
  const Error error =
      make_error("etcd member {}: {}", to_string(members_[member_index_]), reason.message);
  connection_.reset();
  member_index_ = (member_index_ + 1) % members_.size();
  is_answering_ = has_answered;
  const bool was_connected = std::exchange(is_connected_, false);
  if (!queue_.empty()) {
    if (++queue_.front().failure_count < members_.size()) {
      start_request();
    } else {
      finish_request(error);
    }
  }
  if (!was_connected) return;
  for (const net::Task& hook : disconnect_hooks_) hook();
}

}  // namespace sigedge::control
