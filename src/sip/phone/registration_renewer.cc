#include "sip/phone/registration_renewer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "sip/gateway/binding_owner.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kRenewalCallIdPrefix = "sigedge-renewal-";
constexpr std::chrono::seconds kDefaultRegistrationLifetime = 3600s;
// Further addresses of record are renewed only by the application.
constexpr std::size_t kMaxRegistrationCount = 8192;
constexpr std::size_t kMaxPendingRegisterCount = 8;  // Of one address of record.
constexpr Duration kRenewalRepeatInterval = 5s;
constexpr int kMaxRenewalBackoffExponent = 3;

// RFC 3261 section 10.3, step 5.
std::string get_address_of_record(const Message& message) {
  const std::string_view text = parse_name_address(message.get_value(HeaderType::kTo)).uri;
  const std::optional<Uri> uri = parse_uri(text);
  if (!uri) return std::string(text);
  return unescape_uri_text(uri->user) + "@" +
         absl::AsciiStrToLower(std::string(uri->host_port.host));
}

std::optional<std::chrono::seconds> parse_leading_seconds(std::string_view text) {
  const auto count = parse_decimal(consume_token(text));
  return count ? std::optional(std::chrono::seconds(*count)) : std::nullopt;
}

std::optional<std::chrono::seconds> find_header_seconds(const Message& message,
                                                        std::string_view name) {
  const Header* header = message.find_header(name);
  return header == nullptr ? std::nullopt : parse_leading_seconds(header->value);
}

std::optional<std::chrono::seconds> find_contact_lifetime(const Message& message,
                                                          std::string_view contact) {
  const auto lifetime =
      parse_leading_seconds(get_parameter_value(parse_name_address(contact).parameters, "expires"));
  return lifetime ? lifetime : find_header_seconds(message, "Expires");
}

bool has_identical_uri(std::string_view contact, std::string_view other_contact) {
  return parse_name_address(contact).uri == parse_name_address(other_contact).uri;
}

// Contacts that differ only in it are separate bindings (RFC 5626 section 6).
std::string_view get_reg_id(std::string_view contact) {
  return get_parameter_value(parse_name_address(contact).parameters, "reg-id");
}

// A registrar may list a URI in another notation, and with more or fewer parameters.
bool has_equivalent_uri(std::string_view contact, std::string_view other_contact) {
  const auto uri = parse_uri(parse_name_address(contact).uri);
  const auto other_uri = parse_uri(parse_name_address(other_contact).uri);
  if (!uri || !other_uri || uri->host_port != other_uri->host_port ||
      unescape_uri_text(uri->user) != unescape_uri_text(other_uri->user)) {
    return false;
  }
  std::string_view parameters = uri->parameters;
  while (const auto parameter = consume_parameter(parameters)) {
    const auto other = find_parameter(other_uri->parameters, parameter->name);
    if (other && !is_equal_ignoring_case(unescape_uri_text(parameter->value),
                                         unescape_uri_text(other->value))) {
      return false;
    }
  }
  return true;
}

void append_contact_header(std::string& text, std::string_view contact,
                           std::chrono::seconds lifetime) {
  std::string element(contact);
  if (const auto expires = find_parameter(parse_name_address(contact).parameters, "expires")) {
    element.erase(expires->text.data() - contact.data(), expires->text.size());
  }
  append_parts(text, {"Contact: ", element, ";expires=", std::to_string(lifetime.count()), kCrlf});
}

bool is_temporary_failure(std::uint32_t status_code) {
  return status_code == 408 || status_code == 423 || status_code == 480 || status_code / 100 == 5;
}

// make_renewal() supplies the branch and the Call-ID.
std::string make_query_template(std::string_view address, std::string_view header_lines) {
  const std::optional<Uri> uri = parse_uri(address);
  std::string text;
  append_parts(text, {"REGISTER sip:", uri ? uri->host_port.host : "renewal.invalid",
                      " SIP/2.0\r\nVia: SIP/2.0/TCP renewal.invalid\r\n", "From: <", address,
                      ">;tag=renewal\r\nTo: <", address, ">\r\n", header_lines,
                      "Call-ID: renewal\r\nCSeq: 1 REGISTER\r\nContent-Length: 0\r\n\r\n"});
  return text;
}

}  // namespace

void RegistrationRenewer::record_sent_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid() || message.method != "REGISTER") return;
  const std::string address = get_address_of_record(message);
  if (!registrations_.contains(address) && registrations_.size() >= kMaxRegistrationCount) {
    remove_expired_state(now);
    if (registrations_.size() >= kMaxRegistrationCount) return;
  }
  Registration& registration = registrations_[address];
  const auto contacts = message.get_elements(HeaderType::kContact);
  Transaction transaction = make_transaction(now, message);
  std::vector<Transaction>& pending = registration.application_transactions;
  if (std::ranges::find(pending, transaction.key, &Transaction::key) != pending.end()) return;

  if (const auto& renewal = registration.renewal; renewal && !contacts.empty()) {
    registration.is_renewal_superseded = true;
    if (!renewal->contacts.empty()) registration.overlapped_contacts = renewal->contacts;
  }
  for (const std::string_view contact : contacts) {
    const auto is_named = [&](std::string_view other_contact) {
      return contact == "*" || has_identical_uri(other_contact, contact);
    };
    for (Transaction& earlier : pending) {
      std::erase_if(earlier.latest_contacts, [&](std::string_view other_contact) {
        return is_named(other_contact) &&
               (contact == "*" || get_reg_id(contact) == get_reg_id(other_contact));
      });
      if (find_contact_lifetime(message, contact) != 0s) std::erase(earlier.latest_contacts, "*");
    }
    // A removal counts without a response, which may be lost.
    if (find_contact_lifetime(message, contact) != 0s) continue;
    std::erase_if(registration.bindings,
                  [&](const Binding& binding) { return is_named(binding.contact); });
    for (Transaction& earlier : pending) std::erase_if(earlier.contacts, is_named);
  }
  if (pending.size() == kMaxPendingRegisterCount) pending.erase(pending.begin());
  pending.push_back(std::move(transaction));
  registration.has_query_result = false;
}

bool RegistrationRenewer::is_superseded_request(const Message& message) const {
  if (!message.is_valid() || message.method != "REGISTER" ||
      message.get_elements(HeaderType::kContact).empty()) {
    return false;
  }
  const auto entry = registrations_.find(get_address_of_record(message));
  if (entry == registrations_.end()) return false;
  const std::vector<Transaction>& pending = entry->second.application_transactions;
  const auto transaction =
      std::ranges::find(pending, make_request_key(message, "REGISTER"), &Transaction::key);
  return transaction != pending.end() && transaction->latest_contacts.empty();
}

bool RegistrationRenewer::receive_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid() || message.is_request() || message.cseq_method != "REGISTER") return true;
  const auto entry = registrations_.find(get_address_of_record(message));
  if (entry != registrations_.end() && message.status_code >= 200) {
    Registration& registration = entry->second;
    const RequestKey key = make_request_key(message, "REGISTER");
    std::vector<Transaction>& pending = registration.application_transactions;
    const auto transaction = std::ranges::find(pending, key, &Transaction::key);
    if (transaction != pending.end()) {
      if (message.status_code < 300) confirm_bindings(now, registration, *transaction, message);
      pending.erase(transaction);
    } else if (registration.renewal && registration.renewal->key == key) {
      complete_renewal(now, registration, message);
    }
    next_deadline_ = std::min(next_deadline_, std::max(now, get_deadline(registration)));
  }
  return !message.get_value(HeaderType::kCallId).starts_with(kRenewalCallIdPrefix);
}

void RegistrationRenewer::set_flow(MonotonicTime now, std::string flow_name) {
  const std::string previous_name = std::exchange(flow_name_, std::move(flow_name));
  if (previous_name.empty() || previous_name == flow_name_) return;
  ++flow_number_;
  if (!registrations_.empty()) next_deadline_ = now;
}

void RegistrationRenewer::record_flow_loss() {
  if (!flow_name_.empty()) lost_flow_number_ = flow_number_;
}

void RegistrationRenewer::recover_bindings(MonotonicTime now, BindingQuery query) {
  const std::string text = make_query_template(query.address_of_record, "Max-Forwards: 70\r\n");
  const Message request = parse_message(text);
  if (!request.is_valid()) return;
  Registration& registration = registrations_[get_address_of_record(request)];
  if (!registration.request.empty()) return;
  registration.request = text;
  registration.is_own_contact = std::move(query.is_own_contact);
  next_deadline_ = now;
}

void RegistrationRenewer::request_owner_update(MonotonicTime now) {
  // A proxy that ignores Proxy-Require forwards nothing with Max-Forwards 0.
  std::string header;
  append_parts(header, {"Max-Forwards: 0\r\nProxy-Require: ", kOwnerUpdateOption, kCrlf});
  const std::string text = make_query_template("sip:owner@renewal.invalid", header);
  registrations_[get_address_of_record(parse_message(text))] = {
      .request = text, .is_own_contact = [](const Uri&) { return false; }};
  next_deadline_ = now;
}

std::vector<Bytes> RegistrationRenewer::take_due_requests(MonotonicTime now) {
  if (now < next_deadline_) return {};
  remove_expired_state(now);
  next_deadline_ = kNoDeadline;
  std::vector<Bytes> requests;
  for (auto& [address, registration] : registrations_) {
    if (get_deadline(registration) <= now) {
      if (!registration.renewal) {
        const std::string text = make_renewal(now, registration);
        registration.renewal = make_transaction(now, parse_message(text));
        registration.is_renewal_superseded = false;
        registration.has_query_result = false;
      }
      requests.push_back(copy_bytes(to_byte_view(registration.renewal->request)));
      registration.next_send_at = now + kRenewalRepeatInterval;
    }
    next_deadline_ = std::min(next_deadline_, get_deadline(registration));
  }
  return requests;
}

RegistrationRenewer::Transaction RegistrationRenewer::make_transaction(MonotonicTime now,
                                                                       const Message& request) {
  const auto contacts = request.get_elements(HeaderType::kContact);
  return {.request = std::string(request.text),
          .key = make_request_key(request, "REGISTER"),
          .started_at = now,
          .flow_number = flow_number_,
          .number = ++transaction_count_,
          .contacts = {contacts.begin(), contacts.end()},
          .latest_contacts = {contacts.begin(), contacts.end()}};
}

// Each Contact of a 2xx response confirms at most one binding.
void RegistrationRenewer::confirm_bindings(MonotonicTime now, Registration& registration,
                                           const Transaction& transaction,
                                           const Message& response) {
  const Message request = parse_message(transaction.request);
  std::vector<Binding> candidates = std::exchange(registration.bindings, {});
  for (const std::string& contact : transaction.contacts) {
    registration.request = transaction.request;
    registration.is_own_contact = nullptr;
    const auto lifetime =
        find_contact_lifetime(request, contact).value_or(kDefaultRegistrationLifetime);
    if (lifetime == 0s) continue;
    const Header* entity_tag = response.find_header("SIP-ETag");
    candidates.push_back({contact, now + lifetime, transaction.flow_number, transaction.number,
                          std::string(entity_tag == nullptr ? "" : entity_tag->value)});
  }
  std::ranges::stable_sort(candidates, {}, &Binding::transaction_number);

  // Other devices may have an equal Contact. The best match has the identical URI, and then the
  // least deviation from the expected expiry. The third element is its expiry.
  std::vector<std::vector<std::tuple<bool, Duration, MonotonicTime>>> matches(candidates.size());
  for (const std::string_view contact : response.get_elements(HeaderType::kContact)) {
    const auto find_newest = [&](auto is_match) {
      return std::find_if(candidates.rbegin(), candidates.rend(), [&](const Binding& candidate) {
        return is_match(candidate.contact, contact);
      });
    };
    auto match = find_newest(has_identical_uri);
    const bool is_identical = match != candidates.rend();
    if (!is_identical) match = find_newest(has_equivalent_uri);
    if (match == candidates.rend()) continue;
    const auto lifetime = find_contact_lifetime(response, contact);
    const MonotonicTime expires_at = lifetime ? now + *lifetime : match->expires_at;
    matches[candidates.rend() - match - 1].emplace_back(
        !is_identical, std::chrono::abs(expires_at - match->expires_at), expires_at);
  }
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    Binding& binding = candidates[index];
    // The response may predate the execution of a later REGISTER.
    if (binding.transaction_number <= transaction.number) {
      if (matches[index].empty()) continue;
      binding.expires_at = std::get<MonotonicTime>(std::ranges::min(matches[index]));
    }
    registration.bindings.push_back(std::move(binding));
  }
}

void RegistrationRenewer::complete_renewal(MonotonicTime now, Registration& registration,
                                           const Message& response) const {
  if (is_temporary_failure(response.status_code)) {
    registration.min_lifetime =
        find_header_seconds(response, "Min-Expires").value_or(registration.min_lifetime);
    return schedule_retry(now, registration,
                          find_header_seconds(response, "Retry-After").value_or(0s));
  }
  const Transaction renewal = *std::exchange(registration.renewal, std::nullopt);
  registration.next_send_at = now;
  if (registration.is_renewal_superseded) return;
  if (renewal.contacts.empty() && response.status_code < 300) {
    return apply_query_result(now, registration, renewal, response);
  }

  if (response.status_code == 412) registration.bindings.clear();
  // Only the application can answer a challenge or a refusal, so those end the renewal too.
  registration.failure_count = 0;
  registration.overlapped_contacts.clear();
  registration.is_own_contact = nullptr;
  for (Binding& binding : registration.bindings) binding.flow_number = renewal.flow_number;
}

void RegistrationRenewer::apply_query_result(MonotonicTime now, Registration& registration,
                                             const Transaction& query,
                                             const Message& response) const {
  const auto contacts = response.get_elements(HeaderType::kContact);
  std::erase_if(registration.bindings, [&](const Binding& binding) {
    // The registrar decides on a conditional renewal. It may have deleted a revoked Path.
    if (!binding.entity_tag.empty() && response.find_header("Sigedge-Renewal") != nullptr) {
      return false;
    }
    if (lost_flow_number_ && binding.flow_number <= *lost_flow_number_) return false;
    // An equal Contact with a longer lifetime is from another device's REGISTER.
    const Duration max_lifetime =
        kTransactionTimeout +
        std::max<Duration>(binding.expires_at - query.started_at, registration.min_lifetime);
    return std::ranges::none_of(contacts, [&](std::string_view contact) {
      return (has_identical_uri(binding.contact, contact) ||
              has_equivalent_uri(binding.contact, contact)) &&
             find_contact_lifetime(response, contact).value_or(0s) <= max_lifetime;
    });
  });
  const auto is_own_contact = std::exchange(registration.is_own_contact, nullptr);
  for (const std::string_view contact : contacts) {
    const auto uri = parse_uri(parse_name_address(contact).uri);
    const auto lifetime = find_contact_lifetime(response, contact);
    if (uri && lifetime && is_own_contact && is_own_contact(*uri)) {
      registration.bindings.push_back({std::string(contact), now + *lifetime});
    }
  }
  registration.has_query_result = needs_renewal(registration);
}

void RegistrationRenewer::schedule_retry(MonotonicTime now, Registration& registration,
                                         Duration min_delay) {
  const int exponent = std::min(registration.failure_count++, kMaxRenewalBackoffExponent);
  registration.renewal.reset();
  registration.next_send_at = now + std::max(min_delay, kRenewalRepeatInterval * (1 << exponent));
}

std::string RegistrationRenewer::make_renewal(MonotonicTime now, const Registration& registration) {
  const Message request = parse_message(registration.request);
  std::string call_id;
  append_parts(call_id, {kRenewalCallIdPrefix, flow_name_, "-", std::to_string(++renewal_count_)});
  std::string text;
  append_parts(text, {"REGISTER ", request.request_uri, " SIP/2.0\r\n"});
  for (const Header& header : request.headers) {
    if (header.type == HeaderType::kCallId || header.type == HeaderType::kContact ||
        is_equal_ignoring_case(header.name, "Expires")) {
      continue;
    }
    std::string line(header.line);
    if (&header == request.find_header(HeaderType::kVia)) {
      const std::string_view via = request.top_via.text;
      const auto branch = find_parameter(request.top_via.parameters, "branch");
      const std::string_view range = branch ? branch->text : via.substr(via.size());
      line.replace(range.data() - header.line.data(), range.size(), ";branch=z9hG4bK" + call_id);
    }
    text += line;
  }
  // A registrar that matches by instance ID would apply a later removal to the renewed binding.
  for (const std::string& contact : registration.overlapped_contacts) {
    const bool is_bound = std::ranges::any_of(registration.bindings, [&](const Binding& binding) {
      return has_identical_uri(binding.contact, contact);
    });
    if (!is_bound) append_contact_header(text, contact, 0s);
  }
  if (registration.has_query_result || !registration.overlapped_contacts.empty()) {
    for (const Binding& binding : registration.bindings) {
      const auto lifetime = std::chrono::ceil<std::chrono::seconds>(binding.expires_at - now);
      append_contact_header(text, binding.contact, std::max(lifetime, registration.min_lifetime));
    }
    if (!registration.bindings.empty() && !registration.bindings.back().entity_tag.empty()) {
      append_parts(text, {"SIP-If-Match: ", registration.bindings.back().entity_tag, kCrlf});
    }
  }
  append_parts(text, {"Call-ID: ", call_id, kCrlf, kCrlf, request.body});
  return text;
}

bool RegistrationRenewer::needs_renewal(const Registration& registration) const {
  return registration.is_own_contact || !registration.overlapped_contacts.empty() ||
         std::ranges::any_of(registration.bindings, [this](const Binding& binding) {
           return binding.flow_number != flow_number_;
         });
}

// A registrar orders only requests with one Call-ID, so no renewal starts during another REGISTER.
MonotonicTime RegistrationRenewer::get_deadline(const Registration& registration) const {
  if (const auto& renewal = registration.renewal) {
    const bool is_repeated = !registration.is_renewal_superseded &&
                             registration.next_send_at <= renewal->started_at + kResubmissionPeriod;
    return is_repeated ? registration.next_send_at : renewal->started_at + kTransactionTimeout;
  }
  if (!needs_renewal(registration)) return kNoDeadline;
  const auto& pending = registration.application_transactions;
  if (pending.empty()) return registration.next_send_at;
  return std::max(registration.next_send_at, pending.back().started_at + kTransactionTimeout);
}

void RegistrationRenewer::remove_expired_state(MonotonicTime now) {
  for (auto entry = registrations_.begin(); entry != registrations_.end();) {
    Registration& registration = entry->second;
    const auto has_timed_out = [now](const Transaction& transaction) {
      return transaction.started_at + kTransactionTimeout <= now;
    };
    if (registration.renewal && has_timed_out(*registration.renewal)) {
      schedule_retry(now, registration, {});
    }
    std::erase_if(registration.application_transactions, has_timed_out);
    std::erase_if(registration.bindings,
                  [now](const Binding& binding) { return binding.expires_at <= now; });
    const bool is_unused = registration.bindings.empty() && !registration.renewal &&
                           registration.application_transactions.empty() &&
                           !needs_renewal(registration);
    entry = is_unused ? registrations_.erase(entry) : std::next(entry);
  }
}

}  // namespace sigedge::sip
