#include "control/membership/member_watch.h"

#include "control/etcd/key_layout.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

std::string make_member_file_name(net::NodeRole role) {
  return fmt::format("{}-members", to_string(role));
}

}  // namespace

MemberWatch::MemberWatch(net::EventLoop& loop, PrefixMirror& mirror, StateFiles& files,
                         AdminRecordWatch& records, const ValueVerifier& verifier,
                         const service::ControlConfig& config, net::NodeRole role,
                         std::function<void(const MemberTracker&)> on_change)
    : mirror_(mirror),
      files_(files),
      records_(records.get_records()),
      verifier_(verifier),
      role_(role),
      prefix_(KeyLayout{config.prefix}.get_node_prefix(role)),
      file_name_(make_member_file_name(role)),
      on_change_(std::move(on_change)),
      tracker_(config.lease_ttl,
               [&verifier, role](std::string_view name, std::string_view value) {
                 return verify_node_record(verifier, role, name, value);
               }),
      update_timer_(loop, [this] {
        // Without a watch, the member may have registered again unnoticed.
        if (mirror_.is_watching()) update_members();
      }) {
  mirror.subscribe([this] { update_members(); });
  records.subscribe([this] {
    if (tracker_.remove_members(records_.get_excluded_names())) publish_members();
  });
}

void MemberWatch::restore_saved_members() {
  if (has_published_) return;
  const std::optional<NamedValues> saved_values = files_.read_values(file_name_);
  if (!saved_values) return;
  tracker_.restore_members(*saved_values);
  tracker_.remove_members(records_.get_excluded_names());
  publish_members();
}

void MemberWatch::update_members() {
  ValuesByName registrations = mirror_.get_values(prefix_);
  std::erase_if(registrations,
                [&](const auto& entry) { return records_.is_excluded(entry.first); });
  if (verifier_.requires_signatures()) {
    std::erase_if(registrations, [](const auto& entry) { return entry.second.empty(); });
    remove_stale_registrations(registrations);
  }
  tracker_.restart_grace_periods(mirror_.get_watch_start_time());
  const bool has_changed = tracker_.update_members(net::read_monotonic_time(), registrations);
  update_timer_.start_at(tracker_.get_next_deadline());
  if (!has_published_ || has_changed) publish_members();
}

void MemberWatch::remove_stale_registrations(ValuesByName& registrations) {
  std::erase_if(checked_entries_,
                [&](const auto& checked) { return !registrations.contains(checked.first); });
  std::erase_if(registrations, [&](const auto& registration) {
    const std::string name(registration.first);
    const KeyValue& entry = *mirror_.find_entry(prefix_ + name);
    CheckedEntry& checked = checked_entries_[name];
    if (checked.entry == entry) return checked.is_stale;
    checked = {entry, is_stale_node_record(entry)};
    if (!checked.is_stale) return false;
    if (const auto record = verify_node_record(verifier_, role_, name, entry.value); !record) {
      service::log_warning("registration ignored", {{"name", name}, {"error", record.error()}});
    } else {
      service::log_info("registration ignored until its node signs it again", {{"name", name}});
    }
    return true;
  });
}

void MemberWatch::publish_members() {
  has_published_ = true;
  on_change_(tracker_);
  files_.write_values(file_name_, tracker_.encode_members());
}

}  // namespace sigedge::control
