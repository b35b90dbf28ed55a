#include "sip/registration_renewer.h"

#include <algorithm>

namespace sigedge::sip {
namespace {

constexpr std::string_view kRenewalCallIdPrefix = "sigedge-renewal-";
constexpr std::uint32_t kDefaultRegistrationSeconds = 3600;
// Further Contacts are renewed only by the application.
constexpr std::size_t kMaxRegistrationBytes = std::size_t{4} << 20;

std::chrono::seconds get_requested_lifetime(const Message& request, const NameAddress& contact) {
  std::string_view text = get_parameter_value(contact.parameters, "expires");
  if (const Header* header = request.find_header("Expires"); text.empty() && header != nullptr) {
    text = header->value;
  }
  return std::chrono::seconds(parse_decimal(text).value_or(kDefaultRegistrationSeconds));
}

// Returns `request` as a new transaction with the Call-ID `call_id`, for one of its Contacts.
Bytes make_renewal(const Message& request, std::string_view contact_uri, std::string_view call_id) {
  std::string text;
  append_parts(text, {"REGISTER ", request.request_uri, " SIP/2.0\r\n"});
  const std::string_view branch = request.top_via.branch;
  for (const Header& header : request.headers) {
    std::string line(header.line);
    if (&header == request.find_header(HeaderType::kVia)) {
      line.insert(branch.data() + branch.size() - header.line.data(), call_id);
    }
    if (header.type != HeaderType::kCallId && header.type != HeaderType::kContact) text += line;
  }
  for (const std::string_view contact : request.get_elements(HeaderType::kContact)) {
    if (parse_name_address(contact).uri == contact_uri)
      append_parts(text, {"Contact: ", contact, kCrlf});
  }
  append_parts(text, {"Call-ID: ", call_id, kCrlf, kCrlf, request.body});
  return copy_bytes(to_byte_view(text));
}

}  // namespace

void RegistrationRenewer::record_sent_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid() || message.method != "REGISTER") return;
  const std::string user(parse_name_address(message.get_value(HeaderType::kTo)).uri);
  if (request_byte_count_ >= kMaxRegistrationBytes) remove_expired_registrations(now);
  for (const std::string_view element : message.get_elements(HeaderType::kContact)) {
    const NameAddress contact = parse_name_address(element);
    const std::pair key(user, std::string(element == "*" ? "" : contact.uri));
    for (auto entry = registrations_.lower_bound(key);
         entry != registrations_.end() &&
         (element == "*" ? entry->first.first == user : entry->first == key);) {
      entry = erase_registration(entry);
    }
    const std::chrono::seconds lifetime = get_requested_lifetime(message, contact);
    if (element == "*" || lifetime == 0s || message.top_via.branch.empty() ||
        request_byte_count_ >= kMaxRegistrationBytes) {
      continue;
    }
    registrations_[key] = {std::string(message.text), now, now + lifetime};
    request_byte_count_ += message.text.size();
  }
}

std::vector<Bytes> RegistrationRenewer::make_renewals(MonotonicTime now,
                                                      std::string_view unique_id) {
  remove_expired_registrations(now);
  std::multimap<MonotonicTime, Bytes> renewals_by_time;
  for (const auto& [key, registration] : registrations_) {
    std::string call_id;
    append_parts(call_id,
                 {kRenewalCallIdPrefix, unique_id, "-", std::to_string(renewals_by_time.size())});
    renewals_by_time.emplace(registration.sent_at, make_renewal(parse_message(registration.request),
                                                                key.second, call_id));
  }
  std::vector<Bytes> renewals;
  renewals.reserve(renewals_by_time.size());
  for (auto& [sent_at, renewal] : renewals_by_time) renewals.push_back(std::move(renewal));
  return renewals;
}

bool RegistrationRenewer::is_renewal_response(const Message& message) {
  return message.status_code != 0 && message.cseq_method == "REGISTER" &&
         message.get_value(HeaderType::kCallId).starts_with(kRenewalCallIdPrefix);
}

RegistrationRenewer::Registrations::iterator RegistrationRenewer::erase_registration(
    Registrations::iterator entry) {
  request_byte_count_ -= entry->second.request.size();
  return registrations_.erase(entry);
}

void RegistrationRenewer::remove_expired_registrations(MonotonicTime now) {
  for (auto entry = registrations_.begin(); entry != registrations_.end();) {
    entry = entry->second.expires_at <= now ? erase_registration(entry) : std::next(entry);
  }
}

}  // namespace sigedge::sip
