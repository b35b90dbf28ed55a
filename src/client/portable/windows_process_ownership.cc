// Windows has no fork(), so every object belongs to the process that has it.

#include "client/library/process_ownership.h"

namespace sigedge::client {

ProcessOwnership::ProcessOwnership() = default;

bool ProcessOwnership::try_claim() { return true; }

bool ProcessOwnership::is_owner() const { return true; }

bool ProcessOwnership::has_other_owner() const { return false; }

void ProcessOwnership::Unmapper::operator()(std::atomic<pid_t>* /*word*/) const {}

}  // namespace sigedge::client
