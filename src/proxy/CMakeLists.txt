find_package(nlohmann_json REQUIRED)
find_library(CJOSE_LIBRARY cjose REQUIRED)
add_sigedge_library(proxy
  SUBDIRECTORIES flows gateways handshake overload sockets worker
  PUBLIC sigedge_control sigedge_store sigedge_trunk absl::node_hash_map
  PRIVATE absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto ${CJOSE_LIBRARY})
