#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "proxy/handshake/token_verifier.h"

namespace sigedge::fuzz {
namespace {

constexpr std::string_view kFuzzJwks =
    "{\"keys\":[{\"kty\":\"EC\",\"crv\":\"P-256\",\"x\":\"RY-eFp21qMkY7GUXoGHcd6a6wDyBoC"
    "f1etpj6y2fYD4\",\"y\":\"q_15OuYVKUSFAHue_biUn-IGZKw2AZL520fsjwggeHY\"},{\"kt"
    "y\":\"RSA\",\"n\":\"8AbbrYpLpyAEfsgMp9MAddqBkqGjf0DL-jUZQAQFZ_dSe3oRf-2e8eVH"
    "D18Q0LDT7zjMrXBWFdyTq2GGvLUACtnA7uBma3ThaF1Ak6BTEoV8LpmdX4wfVb7Zy59d6Y"
    "qpq33ZuJbT1cpvSPPlxpQgg0Yri0WTxA3-qLG1zCqyVnZAXVqw5meRzdz5xrIbhIu0CnHG"
    "GDidK90-FQtVvDUdJPC3u6Q8egd49-W0nBjrpghqEef3Awu-Lc-R5l69IEUUQkLuVdu09Q"
    "LmqMlYMUrEhfMzF6g-MDm8OugiGPBszdDQNcAEKrkl_WS_WTbYU_tgI9Ye0yFSy5ephF-6"
    "YmCIMQ\",\"e\":\"AQAB\"}]}";
// For sip:a@b.
constexpr std::string_view kEs256Token =
    "eyJhbGciOiJFUzI1NiIsInR5cCI6IkpXVCJ9.eyJpc3MiOiJpIiwiYXVkIjoiYSIsInN1Y"
    "iI6InNpcDphQGIiLCJleHAiOjQwMDAwMDAwMDAuMH0.gZJeQdGZ-7lmuApmWRfg2616daN"
    "l-J32jsqZ0JNQGEv3wcSnM3iNnm-uMdQK62z3cM1i6ArrsV6meQv6EJqfxA";
constexpr std::string_view kRs256Token =
    "eyJhbGciOiJSUzI1NiIsInR5cCI6IkpXVCJ9.eyJpc3MiOiJpIiwiYXVkIjoiYSIsInN1Y"
    "iI6InNpcDphQGIiLCJleHAiOjQwMDAwMDAwMDAuMH0.w8ebkM4CPRHUubItsSuF-cY-oHg"
    "wcC-vXynERP0s5YzuA8Z_HIgXPaQJbS9JMUr_zWv4LM46ntAfEjbgeSopqvo4IjSxQLWcu"
    "FldKnQ1VkcySAE8RVysW6Ovx7V1jvfCi5U4PYe7O4iHHzcn6XVaaOueDT7VEKanD7p0DB3"
    "4fqUXsG51bPF6OHtKRovnbs0wn7MNgjHHcrMMVzNk-PkS5z53BliD29YXkjcJL42yijFc6"
    "WA_7fUyghs0z6Y9MEdvkoaco6cQsLvWcYi_EngndBCDMBGc0Rc5FDmeXiOkPx4FLXIb3hI"
    "K3AgY3dp_7GMp1u2iLe5_xBuPn-Is5xnu0A";
constexpr std::string_view kPs256Token =
    "eyJhbGciOiJQUzI1NiIsInR5cCI6IkpXVCJ9.eyJpc3MiOiJpIiwiYXVkIjoiYSIsInN1Y"
    "iI6InNpcDphQGIiLCJleHAiOjQwMDAwMDAwMDAuMH0.YTOwprz6jiYCnIikOwIrsDkeDaX"
    "Htl2jMEJMOpDcH5sdPtBP00EIbfpJuKkyl_VSYY1PdcJ2KmKu1oAu5gnftqKPqj7NlfXBz"
    "_bNd_3UHo8X5Mv8p0sb8sOvJ8XOaXMavp0IzThXr7GNwxsINb0pM3WpGH04dCHv5jrECO5"
    "AVn-eoioxiNrh3dmEYZX1Tep_2Z81PlFc5-P53p1a6xDis9Wb2wRiD6ulo0s_cB20yqhwR"
    "n7dbmleHGQ1Gmt0RluL-BrLyWwVJBjq8ixdzDCZTuHu8d-0kaPagP09xwsflhmKcn29NPy"
    "c9wmeBc0yJGXahkyEEH7IP4sYOUR4KrVt3w";

}  // namespace

FuzzTarget make_token_target() {
  const auto verifier = std::make_shared<proxy::TokenVerifier>(
      proxy::TokenOptions{.issuer = "i", .audience = "a"}, *proxy::TokenKeys::parse(kFuzzJwks));
  FuzzTarget target{"token",
                    [verifier](ByteView input) {
                      std::ignore = proxy::TokenKeys::parse(to_string_view(input));
                      const auto token =
                          verifier->verify_token(to_string_view(input), kStartClusterTime);
                      SIGEDGE_CHECK(!token || token->identity == "sip:a@b");
                    },
                    {copy_text_bytes(kFuzzJwks)}};
  for (const std::string_view token : {kEs256Token, kRs256Token, kPs256Token}) {
    SIGEDGE_CHECK(verifier->verify_token(token, kStartClusterTime));
    target.seed_inputs.push_back(copy_text_bytes(token));
  }
  return target;
}

}  // namespace sigedge::fuzz
