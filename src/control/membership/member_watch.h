#pragma once

#include "control/membership/member_tracker.h"
#include "control/revocations/admin_record_watch.h"

namespace sigedge::control {

// Feeds a MemberTracker with the verified registrations of one role, and saves its members.
class MemberWatch {
 public:
  MemberWatch(net::EventLoop& loop, PrefixMirror& mirror, StateFiles& files,
              AdminRecordWatch& records, const ValueVerifier& verifier,
              const service::ControlConfig& config, net::NodeRole role,
              std::function<void(const MemberTracker&)> on_change);

  // Reports the members of the previous process, unless etcd has answered.
  void restore_saved_members();

 private:
  struct CheckedEntry {
    KeyValue entry;
    bool is_stale = false;
  };

  void update_members();
  void remove_stale_registrations(ValuesByName& registrations);
  void publish_members();

  PrefixMirror& mirror_;
  StateFiles& files_;
  const AdminRecords& records_;
  const ValueVerifier& verifier_;
  net::NodeRole role_;
  std::string prefix_;
  std::string file_name_;
  std::function<void(const MemberTracker&)> on_change_;
  MemberTracker tracker_;
  std::map<std::string, CheckedEntry> checked_entries_;  // By name. Each is parsed only once.
  bool has_published_ = false;
  net::Timer update_timer_;
};

}  // namespace sigedge::control
