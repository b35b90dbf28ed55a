-- Wireshark dissector for the cleartext parts of the sigedge phone protocol (docs/protocol.md).
-- It recognizes a conversation on any port by its first uplink datagram or its TCP preamble.

local protocol = Proto("sigedge", "sigedge Phone Protocol")

local UPLINK, DOWNLINK = 0x10, 0x11
local DIRECTION_NAMES = {[UPLINK] = "Uplink", [DOWNLINK] = "Downlink"}
-- An uplink datagram's first byte also names its traffic class.
local CLASS_NAMES = {[0x10] = "Ordinary", [0x12] = "Keepalive", [0x14] = "Path check", [0x16] = "New route"}
for label = 0x40, 0x7f do CLASS_NAMES[label] = "New request" end
local DATAGRAM_STREAM = 2
local REDIRECT = 2 -- In place of a verdict's flag.
local PURPOSE_NAMES = {[0] = "New flow", [1] = "Renewal", [DATAGRAM_STREAM] = "Datagram stream"}
local MAGIC = "SGED\1"
local HEADER_SIZE, TAG_SIZE, MAX_DATAGRAM_SIZE = 37, 16, 1200
-- A resumed flow's uplink datagram has this bit in its first byte, and a longer header.
local RESUMED_BIT, RESUMED_EXTENSION_SIZE = 0x80, 4
local PREAMBLE_SIZE, VERDICT_SIZE, LENGTH_PREFIX_SIZE = 46, 10, 2

local fields = {
  direction = ProtoField.uint8("sigedge.direction", "Direction", base.HEX, DIRECTION_NAMES),
  traffic_class = ProtoField.uint8("sigedge.traffic_class", "Traffic class", base.HEX, CLASS_NAMES),
  flow_id = ProtoField.bytes("sigedge.flow_id", "Flow ID"),
  epoch = ProtoField.bytes("sigedge.epoch", "Epoch"),
  generation = ProtoField.uint32("sigedge.generation", "Generation"),
  client_epoch = ProtoField.string("sigedge.client_epoch", "Client epoch"),
  sequence_number = ProtoField.uint64("sigedge.sequence_number", "Sequence number"),
  ciphertext = ProtoField.bytes("sigedge.ciphertext", "Encrypted frames"),
  tag = ProtoField.bytes("sigedge.tag", "Authentication tag"),
  purpose = ProtoField.uint8("sigedge.purpose", "Purpose", base.DEC, PURPOSE_NAMES),
  admitted = ProtoField.bool("sigedge.admitted", "Admitted"),
  retry_after_ms = ProtoField.uint32("sigedge.retry_after_ms", "Retry after (ms)"),
}
protocol.fields = fields

local malformed = ProtoExpert.new(
  "sigedge.malformed", "Invalid datagram type or size", expert.group.MALFORMED, expert.severity.ERROR)
protocol.experts = {malformed}

local get_tcp_stream = Field.new("tcp.stream")
local tls_dissector = Dissector.get("tls")
local connections = {} -- By TCP stream index: {client_port, purpose}.

function protocol.init()
  connections = {}
end

local function get_class(buffer)
  return buffer(0, 1):uint() % RESUMED_BIT
end

local function get_extension_size(buffer)
  return buffer(0, 1):uint() >= RESUMED_BIT and RESUMED_EXTENSION_SIZE or 0
end

local function get_direction(buffer)
  return CLASS_NAMES[get_class(buffer)] and UPLINK or buffer(0, 1):uint()
end

local function is_datagram(buffer)
  if buffer:len() < HEADER_SIZE + RESUMED_EXTENSION_SIZE then return false end
  local size = buffer:reported_len() - get_extension_size(buffer)
  return size >= HEADER_SIZE + TAG_SIZE
    and size <= MAX_DATAGRAM_SIZE and DIRECTION_NAMES[get_direction(buffer)] ~= nil
end

local function has_magic(buffer, min_size)
  return buffer:len() >= min_size and buffer:raw(0, #MAGIC) == MAGIC
end

local function add_subtree(range, packet, tree, summary)
  packet.cols.protocol = protocol.name
  packet.cols.info = summary
  return tree:add(protocol, range):append_text(", " .. summary)
end

local function dissect_datagram(buffer, packet, tree)
  if not is_datagram(buffer) then
    add_subtree(buffer(), packet, tree, "Malformed datagram"):add_proto_expert_info(malformed)
    return
  end
  local direction, flow_id = get_direction(buffer), buffer(1, 16)
  local generation, header_size = buffer(17, 4), HEADER_SIZE + get_extension_size(buffer)
  local sequence_number = header_size > HEADER_SIZE and buffer(33, 4) or buffer(29, 8)
  local subtree = add_subtree(buffer(), packet, tree, string.format(
    "%s flow=%s generation=%.0f sequence=%s", DIRECTION_NAMES[direction],
    flow_id:bytes():tohex(true), generation:uint(), tostring(sequence_number:uint64())))
  subtree:add(fields.direction, buffer(0, 1), direction)
  if direction == UPLINK then subtree:add(fields.traffic_class, buffer(0, 1), get_class(buffer)) end
  subtree:add(fields.flow_id, flow_id)
  subtree:add(fields.epoch, buffer(17, 12)):add(fields.generation, generation)
  if header_size > HEADER_SIZE then
    local halves = buffer(29, 4):bytes() .. buffer(HEADER_SIZE, RESUMED_EXTENSION_SIZE):bytes()
    subtree:add(fields.client_epoch, buffer(29, header_size - 29), halves:tohex(true))
  end
  subtree:add(fields.sequence_number, sequence_number)
  if buffer:len() == buffer:reported_len() then
    local tag_offset = buffer:len() - TAG_SIZE
    subtree:add(fields.ciphertext, buffer(header_size, tag_offset - header_size))
    subtree:add(fields.tag, buffer(tag_offset))
  end
end

-- Returns the size of the preamble or verdict at the start of `buffer`, or 0.
local function dissect_stream_header(buffer, packet, tree, connection)
  local is_from_client = connection.client_port == nil or connection.client_port == packet.src_port
  if is_from_client and has_magic(buffer, PREAMBLE_SIZE) then
    connection.client_port, connection.purpose = packet.src_port, buffer(5, 1):uint()
    local subtree = add_subtree(buffer(0, PREAMBLE_SIZE), packet, tree, "Preamble")
    subtree:add(fields.purpose, buffer(5, 1))
    subtree:add(fields.flow_id, buffer(6, 16))
    return PREAMBLE_SIZE
  elseif has_magic(buffer, VERDICT_SIZE) and buffer(5, 1):uint() == REDIRECT then
    add_subtree(buffer(), packet, tree, "Redirect")
    return buffer:len()
  elseif has_magic(buffer, VERDICT_SIZE) then
    local subtree = add_subtree(buffer(0, VERDICT_SIZE), packet, tree, "Verdict")
    subtree:add(fields.admitted, buffer(5, 1), buffer(5, 1):uint() == 1 and 1 or 0)
    subtree:add(fields.retry_after_ms, buffer(6, 4))
    return VERDICT_SIZE
  end
  return 0
end

local function get_framed_size(buffer, _, offset)
  return LENGTH_PREFIX_SIZE + buffer(offset, LENGTH_PREFIX_SIZE):uint()
end

local function dissect_framed_datagram(buffer, packet, tree)
  dissect_datagram(buffer(LENGTH_PREFIX_SIZE):tvb(), packet, tree)
  return buffer:len()
end

local function dissect_segment(buffer, packet, tree)
  local stream_index = get_tcp_stream().value
  local connection = connections[stream_index] or {}
  connections[stream_index] = connection
  local offset = dissect_stream_header(buffer, packet, tree, connection)
  if offset == buffer:len() then return end

  if connection.purpose == nil or connection.purpose == DATAGRAM_STREAM then
    dissect_tcp_pdus(
      buffer(offset):tvb(), tree, LENGTH_PREFIX_SIZE, get_framed_size, dissect_framed_datagram)
  else
    -- Each nested dissector call decrements this, and reassembly requires a positive value.
    if packet.can_desegment > 0 then packet.can_desegment = packet.can_desegment + 1 end
    tls_dissector:call(buffer(offset):tvb(), packet, tree)
  end
  if packet.desegment_len > 0 then packet.desegment_offset = packet.desegment_offset + offset end
end

function protocol.dissector(buffer, packet, tree)
  local dissect_payload = get_tcp_stream() and dissect_segment or dissect_datagram
  dissect_payload(buffer, packet, tree)
  return buffer:len()
end

local function register_transport(transport, is_first_payload)
  DissectorTable.get(transport .. ".port"):add_for_decode_as(protocol)
  protocol:register_heuristic(transport, function(buffer, packet, tree)
    if not is_first_payload(buffer) then return false end
    packet.conversation = protocol
    local dissect_payload = transport == "tcp" and dissect_segment or dissect_datagram
    dissect_payload(buffer, packet, tree)
    return true
  end)
end

-- An uplink sequence number is from 1 to 2^32 - 2.
register_transport("udp", function(buffer)
  return is_datagram(buffer) and get_direction(buffer) == UPLINK
    and (get_extension_size(buffer) > 0 or buffer(29, 4):uint() == 0) and buffer(33, 4):uint() > 0
end)
register_transport("tcp", function(buffer) return has_magic(buffer, PREAMBLE_SIZE) end)
