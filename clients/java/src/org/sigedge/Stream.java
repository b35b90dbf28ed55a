package org.sigedge;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** A nonblocking TCP connection with a write queue. */
final class Stream {
  private static final int MAX_QUEUED_WRITE_COUNT = 512;

  final long id;
  final SocketChannel channel = SocketChannel.open();
  private final SelectionKey key;
  private final Queue<ByteBuffer> unsentData = new ArrayDeque<>();
  private final long stallTimeoutUs;
  private long unansweredSinceUs;
  private int unansweredWriteCount;
  private boolean isConnectionReported;

  Stream(Event event, Selector selector) throws IOException {
    id = event.streamId;
    stallTimeoutUs = event.stallTimeoutMs * 1000L;
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      InetSocketAddress address = (InetSocketAddress) channel.bind(null).getLocalAddress();
      setTcpOptions(address.getPort(), event.maxSegmentSize, event.stallTimeoutMs);
      channel.connect(event.destination);
      key = channel.register(selector, SelectionKey.OP_CONNECT, this);
    } catch (IOException | RuntimeException error) {
      channel.close();
      throw error;
    }
  }

  /**
   * Only Linux has TCP_USER_TIMEOUT, so this also detects a stall from writes without a reply. An
   * acknowledgement gets none, and therefore only writes while `isInterrupted` count.
   */
  void writeData(long nowUs, byte[] data, boolean isInterrupted) throws IOException {
    unansweredWriteCount = isInterrupted ? unansweredWriteCount + 1 : 0;
    if (unansweredWriteCount <= 1) unansweredSinceUs = nowUs;
    if (nowUs - unansweredSinceUs > stallTimeoutUs) throw new IOException("the connection stalled");
    if (unsentData.size() < MAX_QUEUED_WRITE_COUNT) unsentData.add(ByteBuffer.wrap(data));
    flushQueue();
  }

  /** Returns true once, when the connection is established. */
  boolean takeConnection() throws IOException {
    if (isConnectionReported || !channel.finishConnect()) return false;
    isConnectionReported = true;
    return true;
  }

  void flushQueue() throws IOException {
    if (!channel.finishConnect()) return;
    while (!unsentData.isEmpty()) {
      channel.write(unsentData.peek());
      if (unsentData.peek().hasRemaining()) break;
      unsentData.remove();
    }
    key.interestOps(SelectionKey.OP_READ | (unsentData.isEmpty() ? 0 : SelectionKey.OP_WRITE));
  }

  /** Returns the number of bytes read, which may be 0. */
  int readData(ByteBuffer buffer) throws IOException {
    int size = channel.isConnected() ? channel.read(buffer) : 0;
    if (size < 0) throw new IOException("connection closed by peer");
    if (size > 0) unansweredWriteCount = 0;
    return size;
  }

  private static native void setTcpOptions(int localPort, int maxSegmentSize, int timeoutMs);
}
