// The former names of GatewayTransactions.
#pragma once

#include "sip/gateway_transactions.h"

namespace sigedge::sip {

enum class TransactionRole : std::uint8_t { kGateway };
using TransactionOutput = GatewayTransactionOutput;
using TransactionStatistics = GatewayTransactionStatistics;

class TransactionLayer : public GatewayTransactions {
 public:
  TransactionLayer(TransactionRole /*role*/, TransactionOutput& output)
      : GatewayTransactions(output) {}

  void send_message(MonotonicTime now, const EndpointId& endpoint, Transport /*transport*/,
                    Bytes content) {
    GatewayTransactions::send_message(now, endpoint, std::move(content));
  }
  Reception receive_message(MonotonicTime now, const EndpointId& endpoint, const Message& request,
                            const NextHop& next_hop, IdentityHash identity) {
    return receive_request(now, endpoint, request, next_hop, identity);
  }
};

}  // namespace sigedge::sip
