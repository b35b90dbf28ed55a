// The Contact of a dialog must also work outside it, as the target of a transfer (RFC 3261 section
// 8.1.1.8). The core cannot reach a phone's host, so the gateway adds the endpoint token:
//
//   Contact:                  sip:bob@HOST.invalid:5062;edge=TOKEN
//   a new request for it:     sip:bob@GATEWAY;edge=TOKEN;edge-target=HOST.invalid:5062
//   as the phone receives it: sip:bob@HOST.invalid:5062
#pragma once

#include <string>

#include "sip/message/route_set.h"

namespace sigedge::sip {

// Returns the Contact with which the sender names itself in a dialog, or an empty view.
std::string_view find_dialog_contact(const Message& message);

bool has_contact_token(const Message& message);
// Both leave a GRUU unchanged, which the registrar routes (RFC 5627).
void add_contact_parameter(MessageEditor& editor, std::string_view contact, std::string_view name,
                           std::string_view value);
void add_contact_token(MessageEditor& editor, std::string_view contact, std::string_view token);
// Replaces `contact` with an anonymous URI, whose private `token` contains the original one.
void conceal_contact(MessageEditor& editor, std::string_view contact, std::string_view token);

// Returns an empty string if `target` has no token.
std::string get_target_token(const Uri& target);
// Both change only a target with a token. `gateway` is a host, a port and URI parameters.
void direct_target_to_gateway(RouteSet& routes, std::string_view gateway);
void remove_target_token(RouteSet& routes);

}  // namespace sigedge::sip
