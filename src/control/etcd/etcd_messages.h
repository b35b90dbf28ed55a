// The subset of etcd's v3 JSON API that the control plane uses.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace sigedge::control {

using Revision = std::int64_t;
using LeaseId = std::int64_t;

// Identifies one write of a key. No client can make etcd repeat it, unless etcd loses data.
struct KeyVersion {
  Revision create_revision = 0;
  std::int64_t version = 0;

  friend bool operator==(const KeyVersion&, const KeyVersion&) = default;
};

struct KeyValue {
  std::string key;
  std::string value;
  LeaseId lease = 0;
  Revision mod_revision = 0;
  std::int64_t version = 0;  // Counts the writes since the key was created. 0 for a deletion.
  Revision create_revision = 0;

  [[nodiscard]] KeyVersion get_key_version() const { return {create_revision, version}; }
  friend bool operator==(const KeyValue&, const KeyValue&) = default;
};

struct EtcdRequest {
  std::string path;
  std::string body;
};

struct EtcdMember {
  std::string id;  // An unsigned 64-bit integer, in decimal.
  std::string peer_url;
};

// The fields of every response type. Those that a response lacks are zero.
struct EtcdResponse {
  Revision revision = 0;
  // A range's entries, a watch's events, or the entry that a put replaced.
  std::vector<KeyValue> entries;
  std::size_t key_count = 0;   // Of a range, or of a transaction's first range.
  bool has_more = false;       // The range continues after `entries`.
  bool has_succeeded = false;  // A transaction's comparisons held.
  LeaseId lease = 0;
  bool is_lease_alive = false;
  bool is_watch_canceled = false;
  std::vector<EtcdMember> members;
};

EtcdRequest make_get_request(const std::string& key);
// Lists one page of `prefix` as of `revision` (0 is the latest). The page starts after
// `previous_key` unless that is empty.
EtcdRequest make_list_request(const std::string& prefix, Revision revision = 0,
                              const std::string& previous_key = {});
// Counts the keys of `prefix` and reads `key`, both as of `revision`. etcd loads only that value.
EtcdRequest make_sample_request(const std::string& prefix, const std::string& key,
                                Revision revision);
EtcdRequest make_watch_request(const std::string& prefix, Revision start_revision);

EtcdRequest make_put_request(const KeyValue& entry);
// Writes only if the key's revision is `entry.mod_revision`, which is 0 for an absent key.
// `other_entries` are written in the same transaction.
EtcdRequest make_compare_and_swap_request(const KeyValue& entry,
                                          const std::vector<KeyValue>& other_entries = {});
// Writes only if the value or lease differs, so that a repetition causes no watch event. The
// response has the stored entry.
EtcdRequest make_put_if_different_request(const KeyValue& entry);
// Writes only if the key already has `entry.lease`.
EtcdRequest make_put_if_leased_request(const KeyValue& entry);
EtcdRequest make_delete_request(const std::string& key);
// Deletes only if the key's revision is `entry.mod_revision`.
EtcdRequest make_compare_and_delete_request(const KeyValue& entry);
// Changes nothing, but needs the quorum, the free space and the permission of a write.
EtcdRequest make_write_probe_request();
EtcdRequest make_delete_prefix_request(const std::string& prefix);

EtcdRequest make_lease_grant_request(Duration ttl);
EtcdRequest make_lease_renewal_request(LeaseId lease);

EtcdRequest make_member_list_request();
EtcdRequest make_member_add_request(const std::string& peer_url);
EtcdRequest make_member_remove_request(const std::string& member_id);

// Parses a response body, or one line of a stream. An error object becomes an Error.
Result<EtcdResponse> parse_etcd_response(std::string_view text);

}  // namespace sigedge::control
