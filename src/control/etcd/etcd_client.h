#pragma once

#include <deque>

#include "control/etcd/etcd_connection.h"

namespace sigedge::control {

// Sends requests in order to one etcd member, and moves to the next member when that one fails or
// is silent. A member is used only while it accepts writes: one that merely answers can expire
// leases that no node can replace, so callers see it as stopped. No callback may destroy the
// client.
class EtcdClient {
 public:
  using ResponseCallback = std::function<void(Result<EtcdResponse>)>;

  EtcdClient(net::EventLoop& loop, std::vector<SocketAddress> members,
             std::shared_ptr<const net::TlsContext> tls_context);

  // `members` must not be empty. A member that is answering stays in use.
  void set_members(std::vector<SocketAddress> members);

  // Tries each member at most once, so etcd may apply `request` more than once. If the result is an
  // error and is_connected() holds, etcd rejected the request. Each caller has one request
  // outstanding, which bounds the queue.
  void send_request(EtcdRequest request, ResponseCallback callback);
  // Reads every entry under `prefix` as of one revision, a page at a time.
  void list_prefix(const std::string& prefix, ResponseCallback callback);

  // Opens another connection to the current member, for a watch.
  [[nodiscard]] std::unique_ptr<EtcdConnection> open_connection(
      EtcdConnection::Callbacks callbacks) const;

  // `hook` runs when a connection that had been answering is lost. An etcd restore always causes
  // it.
  void add_disconnect_hook(net::Task hook) { disconnect_hooks_.push_back(std::move(hook)); }

  // Whether a member accepts writes.
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // Whether a member with a leader answered the latest request, even with a refusal.
  [[nodiscard]] bool is_answering() const { return is_answering_; }
  [[nodiscard]] net::EventLoop& get_loop() const { return loop_; }

 private:
  struct PendingRequest {
    EtcdRequest request;
    ResponseCallback callback;
    std::size_t failure_count = 0;
  };

  void list_next_page(const std::string& prefix, const std::shared_ptr<EtcdResponse>& list,
                      ResponseCallback callback);
  void start_request();
  void finish_request(Result<EtcdResponse> result);
  void handle_progress(const service::ParsedHttpMessage& response);
  void handle_timeout();
  void handle_member_failure(const Error& reason, bool has_answered = false);

  net::EventLoop& loop_;
  std::vector<SocketAddress> members_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  std::vector<net::Task> disconnect_hooks_;

  std::size_t member_index_;
  std::unique_ptr<EtcdConnection> connection_;
  bool is_connected_ = false;
  bool is_answering_ = false;
  std::deque<PendingRequest> queue_;  // The first request, or the probe before it, is in progress.
  bool is_probing_ = false;
  MonotonicTime next_probe_time_;
  Duration response_timeout_;
  net::Timer timer_;  // Times out the request in progress, or probes an idle connection.
};

}  // namespace sigedge::control
