#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "sip/message.h"

namespace sigedge::sip {

// Registers an application's Contacts again when the cluster replaces its key, so that the core
// stores a Path under the new one. It performs no I/O and reads no clock. Not thread-safe.
class RegistrationRenewer {
 public:
  // Takes a message of the application.
  void record_sent_message(MonotonicTime now, const Message& message);

  // Returns a REGISTER for each unexpired Contact, oldest first. Their Call-IDs contain the token
  // `unique_id`, so the application's own CSeq numbers stay valid (RFC 3261 section 10.3).
  std::vector<Bytes> make_renewals(MonotonicTime now, std::string_view unique_id);
  // Such a response is not for the application.
  static bool is_renewal_response(const Message& message);

 private:
  struct Registration {
    std::string request;
    MonotonicTime sent_at;
    MonotonicTime expires_at;
  };
  // The keys are the URIs of To and Contact.
  using Registrations = std::map<std::pair<std::string, std::string>, Registration>;

  Registrations::iterator erase_registration(Registrations::iterator entry);
  void remove_expired_registrations(MonotonicTime now);

  Registrations registrations_;
  std::size_t request_byte_count_ = 0;
};

}  // namespace sigedge::sip
