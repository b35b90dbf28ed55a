#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/random_source.h"
#include "sip/message/message.h"

namespace sigedge::sip {

// Keeps the other party of an anonymous call from testing whether this phone has that call.
//
// Each Call-ID has a scope: the phone's public addresses, one private token, or a private dialog.
// If a request names a Call-ID of another scope, the application gets it with a prefix, and so
// answers as any phone without that call does. Not thread-safe.
class CallIsolator {
 public:
  explicit CallIsolator(RandomSource& random);

  // Takes a message from the flow, and returns it as the application must get it.
  Bytes isolate_message(ByteView content);
  // Takes a message of the application.
  void record_sent_message(const Message& message);
  // Removes the prefix from the header section of a message for the flow.
  [[nodiscard]] Bytes restore_message(ByteView content) const;

 private:
  using Scope = std::uint64_t;

  // Keeps the scopes of at least the latest 8,192 Call-IDs.
  class ScopeTable {
   public:
    [[nodiscard]] std::optional<Scope> find_scope(std::uint64_t key) const;
    void set_scope(std::uint64_t key, Scope scope);
    void erase_scope(std::uint64_t key);

   private:
    std::map<std::uint64_t, Scope> older_scopes_;
    std::map<std::uint64_t, Scope> newer_scopes_;
  };

  [[nodiscard]] std::uint64_t hash_identifier(std::string_view identifier) const;
  [[nodiscard]] std::optional<Scope> find_request_scope(const Message& message) const;
  [[nodiscard]] bool has_other_scope(std::uint64_t key, Scope scope) const;

  std::string prefix_;  // Secret, so that no request can name a prefixed Call-ID.
  // Separate, so that a flood of requests cannot evict the phone's own anonymous calls.
  ScopeTable private_dialogs_;
  ScopeTable initial_requests_;
};

}  // namespace sigedge::sip
