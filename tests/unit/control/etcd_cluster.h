#pragma once

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "net/socket.h"
#include "support/certificate_directory.h"

namespace sigedge::test {

// Real etcd processes on loopback ports, with mutual TLS for clients.
class EtcdCluster {
 public:
  EtcdCluster(const CertificateDirectory& directory, std::size_t member_count)
      : directory_(directory), process_ids_(member_count) {
    directory.issue_node_certificate(net::NodeRole::kControl);
    std::vector<net::FileDescriptor> reservations;
    const auto reserve_address = [&] {
      reservations.push_back(*net::listen_tcp_socket(*parse_socket_address("127.0.0.1:0")));
      return net::get_local_address(reservations.back());
    };
    for (std::size_t index = 0; index < member_count; ++index) {
      endpoints_.push_back(reserve_address());
      peer_urls_.push_back("http://" + to_string(reserve_address()));
      named_peer_urls_.push_back(fmt::format("member{}={}", index, peer_urls_.back()));
    }
    reservations.clear();
    start_members();
  }

  ~EtcdCluster() { kill_members(); }

  [[nodiscard]] const std::vector<SocketAddress>& get_endpoints() const { return endpoints_; }
  [[nodiscard]] pid_t get_process_id(std::size_t index) const { return process_ids_[index]; }

  void start_members(std::string_view flags = "") {
    for (std::size_t index = 0; index < process_ids_.size(); ++index) {
      const std::string script = fmt::format(
          "cd '{0}' && exec etcd {1} --listen-peer-urls {2} --listen-client-urls https://{3} "
          "--advertise-client-urls https://{3} --cert-file control.crt --key-file control.key "
          "--trusted-ca-file root.crt --client-cert-auth --pre-vote {4} >>etcd.log 2>&1",
          directory_.get_path(""), format_member_flags(index), peer_urls_[index],
          to_string(endpoints_[index]), flags);
      process_ids_[index] = fork();
      SIGEDGE_CHECK(process_ids_[index] >= 0);
      if (process_ids_[index] == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
        _exit(1);
      }
    }
  }

  void kill_members() {
    for (pid_t& process_id : process_ids_) {
      if (process_id == 0) continue;
      kill(process_id, SIGKILL);
      waitpid(std::exchange(process_id, 0), nullptr, 0);
    }
  }

  // Runs a shell command in which `etcdctl` addresses the first member.
  void run_command(const std::string& command) const {
    directory_.run_command(fmt::format(
        "export ETCDCTL_ENDPOINTS=https://{} ETCDCTL_CERT=control.crt ETCDCTL_KEY=control.key "
        "ETCDCTL_CACERT=root.crt ETCDCTL_COMMAND_TIMEOUT=30s; {}",
        to_string(endpoints_[0]), command));
  }

  void save_snapshot() const { run_command("etcdctl snapshot save snapshot.db"); }

  void restore_snapshot() {
    kill_members();
    for (std::size_t index = 0; index < process_ids_.size(); ++index) {
      run_command(fmt::format("rm -r data{} && etcdctl snapshot restore snapshot.db {}", index,
                              format_member_flags(index)));
    }
    start_members();
  }

 private:
  [[nodiscard]] std::string format_member_flags(std::size_t index) const {
    return fmt::format(
        "--name member{0} --data-dir data{0} --initial-advertise-peer-urls {1} "
        "--initial-cluster {2}",
        index, peer_urls_[index], fmt::join(named_peer_urls_, ","));
  }

  const CertificateDirectory& directory_;
  std::vector<pid_t> process_ids_;
  std::vector<SocketAddress> endpoints_;
  std::vector<std::string> peer_urls_;
  std::vector<std::string> named_peer_urls_;
};

}  // namespace sigedge::test
