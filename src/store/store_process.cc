#include "store/store_process.h"

#include <system_error>
#include "net/descriptor_reserve.h"
#include "net/tcp.h"
#include "service/descriptor_guard.h"
#include "store/disk/disk_identity.h"
#include "store/disk/rebuild_check.h"
#include "store/disk_verifier.h"
#include "store/map_address.h"
#include "store/store_server.h"

namespace sigedge::store {
namespace {

constexpr Duration kSupervisionInterval = 500ms;

// Keeps a StoreServer running, and replaces it after a disk fault.
class StoreProcess {
 public:
  StoreProcess(const StoreConfig& config, service::Node& node, net::FileDescriptor listen_socket,
               bool is_disk_labelled, bool has_store_label)
      : config_(config),
        node_(node),
        is_disk_labelled_(is_disk_labelled),
        has_store_label_(has_store_label),
        metrics_(node.get_metrics()),
        time_files_(config.disk.data_directory),
        control_(node.get_loop(), config.node, node.get_tls_context()),
        listener_(node.get_loop(), std::move(listen_socket),
                  service::guard_descriptor_reserve(
                      [this](net::FileDescriptor socket, const SocketAddress&) {
                        if (server_) return server_->add_connection(std::move(socket));
                        if (verifier_ && !is_disk_verified_)
                          verifier_->add_connection(std::move(socket));
                      })),
        supervision_timer_(node.get_loop(), [this] { supervise_server(); }) {
    node.set_readiness_check([this] { return server_ ? server_->check_readiness() : open_error_; });
    node.get_metrics().add_scrape_hook([this] {
      if (server_) server_->update_metrics();
    });
    node.set_reload_hooks({.on_reloaded = [this] {
      if (server_) server_->set_cell_map(*node_.get_cell_map());
    }});
    node.set_drain_hook([this] { control_.unregister_member([this] { node_.stop(); }); });
    control_.serve_admin_port(node);
    register_store();
    control_.watch_drain_request([this] { node_.start_drain(); });
    control_.watch_partition_map([this](std::shared_ptr<const PartitionMap> map) {
      control_map_ = std::move(map);
      update_map_address();
      if (server_) server_->handle_control_map(*control_map_);
    });
    supervision_timer_.start_after(0s);
  }

 private:
  void register_store() {
    control_.register_member(control::StoreRegistration{
        config_.node.name, config_.node.zone, config_.listen_address, map_address_.get_alias()});
  }

  void update_map_address() {
    if (server_ && control_map_.value_or(nullptr) && !node_.is_draining() &&
        map_address_.update_alias(**control_map_))
      register_store();
  }

  void supervise_server() {
    supervision_timer_.start_after(kSupervisionInterval);
    if (const auto fault = server_ ? server_->get_fault() : std::nullopt) close_server(*fault);
    if (!server_ && verify_disk()) {
      if (const DatabaseResult<> opened = open_server(); !opened) handle_open_error(opened.error());
    }
    if (server_ && control_map_ && control_.is_connected())
      server_->handle_control_map(*control_map_);
    update_map_address();
    if (server_ && !is_disk_labelled_)
      is_disk_labelled_ = label_disk(kClusterLabel, config_.cluster_id);
    if (server_ && !has_store_label_) has_store_label_ = label_disk(kStoreLabel, config_.node.name);
  }

  [[nodiscard]] bool label_disk(const DiskLabel& label, const std::string& value) const {
    const Result<> written = write_disk_label(config_.disk.data_directory, label, value);
    if (!written) service::log_error("cannot label data_directory", {{"error", written.error()}});
    return static_cast<bool>(written);
  }

  // Returns false while the map of a disk without a label is not known to be this cluster's.
  bool verify_disk() {
    if (!verifier_ || is_disk_verified_) return true;
    const Result<bool> is_verified = verifier_->verify_map(control_map_);
    if (!is_verified) node_.stop(is_verified.error());
    is_disk_verified_ = is_verified && *is_verified;
    open_error_ = Error{
        "waiting for etcd's partition map, or a store that has this disk's, to verify "
        "data_directory; if it is this cluster's, write cluster_id to its file cluster-id and "
        "restart the store"};
    return is_disk_verified_;
  }

  DatabaseResult<> open_server() try {
    auto database =
        RecordDatabase::open(config_.disk.data_directory, RecordDatabase::Access::kReadWrite);
    if (!database) return database.error();
    DatabaseResult<StoredState> state = (*database)->load_state();
    if (!state) return state.error();
    rebuild_check_.reset();
    if (!is_disk_verified_ && state->map)
      verifier_.emplace(node_.get_loop(), config_, node_.get_tls_context(), state->map);
    if (!verify_disk()) return {};
    is_disk_verified_ = true;
    if (state->map) control_.set_record_sources(state->map->nodes);
    state->time = time_files_.load_time();
    server_.emplace(config_, node_, control_, metrics_, time_files_, *std::move(database), *state);
    server_->set_map(previous_server_map_);
    return {};
  } catch (const std::system_error& exception) {
    using enum DatabaseError::Kind;
    const int error_number = exception.code().value();
    return DatabaseError{error_number == EMFILE || error_number == ENFILE ? kNoDescriptors : kOther,
                         exception.what()};
  }

  void close_server(const DatabaseError& fault) {
    const bool is_corrupt = fault.kind == DatabaseError::Kind::kCorrupt;
    // Without disk space or descriptors the database could not be opened again, and until it is
    // closed it serves reads.
    if (!is_corrupt && (!check_free_space(config_.disk) || !net::check_free_descriptors())) return;
    server_->update_metrics();
    previous_server_map_ = server_->get_map();
    server_.reset();
    if (is_corrupt) handle_corruption(fault);
  }

  void handle_open_error(const DatabaseError& error) {
    open_error_ = Error{error.message};
    switch (error.kind) {
      case DatabaseError::Kind::kCorrupt:
        return handle_corruption(error);
      case DatabaseError::Kind::kIoError:
        return handle_io_error(error);
      case DatabaseError::Kind::kDiskFull:
        return service::log_error("waiting for free disk space", {{"error", error.message}});
      case DatabaseError::Kind::kNoDescriptors:
        return service::log_error("waiting for free file descriptors", {{"error", error.message}});
      case DatabaseError::Kind::kOther:
        return node_.stop(open_error_);
    }
  }

  // An I/O error proves no damage, so the records are given up only if the peers can replace them.
  void handle_io_error(const DatabaseError& error) {
    service::log_error("waiting for the disk, or for intact peers", {{"error", error.message}});
    if (!rebuild_check_) rebuild_check_.emplace(config_.node.name, node_.get_tls_context());
    const std::shared_ptr<const PartitionMap> map = control_map_.value_or(nullptr);
    if (map && rebuild_check_->may_rebuild(*map)) handle_corruption(error);
  }

  void handle_corruption(const DatabaseError& cause) {
    rebuild_check_.reset();
    service::log_error("database is corrupt; moving it to quarantine", {{"error", cause.message}});
    metrics_.quarantines.increment();
    if (Result<> moved = quarantine_database(config_.disk.data_directory); !moved)
      node_.stop(moved);
  }

  const StoreConfig& config_;
  service::Node& node_;
  bool is_disk_labelled_;
  bool has_store_label_;
  bool is_disk_verified_ = is_disk_labelled_;
  std::optional<DiskVerifier> verifier_;
  std::optional<RebuildCheck> rebuild_check_;
  MapAddress map_address_{config_};
  StoreMetrics metrics_;
  TimeFiles time_files_;
  control::ControlClient control_;
  std::optional<std::shared_ptr<const PartitionMap>> control_map_;  // Set once etcd has answered.
  std::optional<StoreServer> server_;
  // It may be newer than `control_map_`, and a quarantine removes it from the disk (I12).
  std::shared_ptr<const PartitionMap> previous_server_map_;
  Result<> open_error_ = Error{"opening the database"};
  net::TcpListener listener_;
  net::Timer supervision_timer_;
};

}  // namespace

Result<> run_store(const StoreConfig& config) {
  const Result<bool> is_disk_labelled =
      check_disk_label(config.disk.data_directory, kClusterLabel, config.cluster_id);
  if (!is_disk_labelled) return is_disk_labelled.error();
  const Result<bool> has_store_label =
      check_disk_label(config.disk.data_directory, kStoreLabel, config.node.name);
  if (!has_store_label) return has_store_label.error();
  const Result<std::unique_ptr<service::Node>> node = service::Node::create(config.node);
  if (!node) return node.error();
  Result<net::FileDescriptor> listen_socket = net::listen_tcp_socket(config.listen_address);
  if (!listen_socket) return listen_socket.error();
  StoreProcess process(config, **node, *std::move(listen_socket), *is_disk_labelled,
                       *has_store_label);
  return (*node)->run();
}

}  // namespace sigedge::store
