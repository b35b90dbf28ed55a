package org.sigedge;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.PrivateKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A phone's connection to a sigedge cluster. One thread calls {@link #runEventLoop}, and any thread
 * may call the other methods. They can throw IllegalStateException once it is closed.
 */
public final class Client {
  private static final long MIN_LOOKUP_INTERVAL_US = 1_000_000;
  // Holds both copies of 20 messages of the maximum size.
  private static final int UDP_BUFFER_SIZE = 4 << 20;
  private static final int MAX_DATAGRAMS_PER_ITERATION = 64;

  private final LongSupplier nanosecondClock;
  private final long startTimeNs;
  private final Selector selector;
  private final Map<Long, Stream> streams = new HashMap<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 16);
  private DatagramChannel udpChannel;
  private Thread loopThread;
  private PrivateKey privateKey;
  private TokenProvider tokenProvider;
  private long handle;
  private boolean isLookupDue; // After an IPv4 error, or a RESOLVE_NAMES event that came too early.
  private long nextLookupTimeUs;
  private boolean isClosed;
  private boolean isFinished; // The events that closing caused have been performed too.

  /** `nanosecondClock` must advance during suspend, as SystemClock::elapsedRealtimeNanos does. */
  public Client(Config config, LongSupplier nanosecondClock) throws IOException {
    this.nanosecondClock = nanosecondClock;
    // Saved state is dated by the clock's own origin, unless that is in the future.
    startTimeNs = Math.min(nanosecondClock.getAsLong(), 0);
    privateKey = config.privateKey;
    tokenProvider = config.tokenProvider;
    handle = Session.create(Session.encodeConfig(config));
    try {
      selector = Selector.open();
    } catch (IOException error) {
      Session.destroy(handle);
      throw error;
    }
  }

  /**
   * Runs until {@link #close} or a CLIENT_FAILED event, and then frees the client. A message is
   * acknowledged after `listener` has returned. The listener runs without a lock, so another
   * thread's {@link #close} does not wait for it, and one more event can follow that call.
   * An interrupt of this thread frees the client too, and throws InterruptedIOException.
   */
  public void runEventLoop(Consumer<Event> listener) throws IOException {
    if (!startEventLoop()) return;
    try {
      for (long timeoutMs; (timeoutMs = runIteration(listener)) > 0; ) {
        selector.select(timeoutMs);
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("the event loop's thread was interrupted");
        }
      }
    } finally {
      releaseResources();
    }
  }

  /**
   * Continues a saved flow. Call it before {@link #runEventLoop}. If it returns false, `state` is
   * damaged, expired or of another configuration, and the client handshakes.
   */
  public synchronized boolean resume(byte[] state) {
    return Session.resume(startUpdate(), readTime(), Session.copyToBuffer(state), state.length);
  }

  /** Returns the secret state for {@link #resume}, or null. Call it after STATUS_CHANGED. */
  public synchronized byte[] saveState() {
    return Session.saveState(getHandle(), readTime());
  }

  /** Returns the ID that a SEND_ACKNOWLEDGED or SEND_FAILED event will have. */
  public synchronized long sendMessage(byte[] message) throws IOException {
    long updatedHandle = startUpdate();
    long result = -1;
    if (message.length <= buffer.capacity()) {
      buffer.clear();
      result = Session.sendMessage(updatedHandle, readTime(), buffer.put(message), message.length);
    }
    if (result == -1) {
      throw new IllegalArgumentException(
          "message has " + message.length + " bytes, expected 1 to 65536");
    }
    if (result < 0) throw new IOException(result == -2 ? "send queue is full" : "client has failed");
    return result;
  }

  public synchronized void notifyNetworkChange() throws IOException {
    Session.notifyNetworkChange(startUpdate(), readTime());
    nextLookupTimeUs = 0;
    closeUdpChannel();
  }

  /** The client then sends nothing until {@link #notifyWake} or {@link #sendMessage}. */
  public synchronized void notifySleep() {
    Session.notifySleep(startUpdate(), readTime());
  }

  public synchronized void notifyWake() {
    Session.notifyWake(startUpdate(), readTime());
  }

  /** Replaces the credentials and the authority. The identity must stay the same. */
  public synchronized void setCredentials(Config config) {
    Session.setCredentials(startUpdate(), readTime(), Session.encodeConfig(config));
    privateKey = config.privateKey;
    tokenProvider = config.tokenProvider;
  }

  /** Call after a RESOLVE_NAMES event, with the format of {@link Config#proxies}. */
  public synchronized void setProxies(String proxies) {
    Session.setProxies(getHandle(), Session.encodeTexts(proxies));
  }

  /** `address` is one of ipv4only.arpa. Returns whether it has a NAT64 prefix. */
  public synchronized boolean setNat64Address(Inet6Address address) {
    return Session.setNat64Address(getHandle(), Session.copyToBuffer(address.getAddress()));
  }

  public synchronized Status getStatus() {
    return Session.getStatus(getHandle());
  }

  /** Releases the flow, and makes {@link #runEventLoop} return. */
  public synchronized void close() {
    if (isClosed) return;
    Session.closeFlow(startUpdate());
    isClosed = true;
    try {
      if (loopThread == null) releaseResources();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns false if the client is already freed. */
  private synchronized boolean startEventLoop() {
    loopThread = Thread.currentThread();
    return handle != 0;
  }

  private long readTime() {
    return (nanosecondClock.getAsLong() - startTimeNs) / 1000;
  }

  private long getHandle() {
    if (handle == 0) throw new IllegalStateException("the client is closed");
    return handle;
  }

  /** Returns the handle, and wakes the loop for the events of the caller's update. */
  private long startUpdate() {
    if (isClosed) throw new IllegalStateException("the client is closed");
    if (Thread.currentThread() != loopThread) selector.wakeup();
    return handle;
  }

  /** Returns the milliseconds until the next deadline, or 0 if the client is closed. */
  private long runIteration(Consumer<Event> listener) throws IOException {
    handleInput();
    for (Event event; (event = takeApplicationEvent()) != null; ) listener.accept(event);
    return computeTimeoutMs();
  }

  private synchronized void handleInput() throws IOException {
    for (SelectionKey key : selector.selectedKeys()) {
      if (isClosed || !key.isValid()) continue;
      if (key.attachment() == null) {
        receiveDatagrams();
      } else {
        transferStreamData((Stream) key.attachment());
      }
    }
    selector.selectedKeys().clear();
    if (!isClosed && Session.getDeadline(handle) <= readTime()) {
      Session.handleTimeout(handle, readTime());
    }
  }

  /** Performs the session's events, up to the next one for the listener. Returns that, or null. */
  private synchronized Event takeApplicationEvent() throws IOException {
    for (Event event; (event = Session.takeEvent(handle)) != null; ) {
      if (!performEvent(event)) return event;
    }
    isFinished = isClosed;
    return takeLookupEvent();
  }

  /** The session cannot see that IPv4 still has no route, as after a failed lookup for NAT64. */
  private Event takeLookupEvent() throws IOException {
    if (isClosed || !isLookupDue || readTime() < nextLookupTimeUs) return null;
    Event event = Event.createResolveNames();
    performEvent(event);
    return event;
  }

  private synchronized long computeTimeoutMs() {
    if (isClosed) return isFinished ? 0 : 1;
    long deadlineUs = Session.getDeadline(handle);
    if (isLookupDue) deadlineUs = Math.min(deadlineUs, nextLookupTimeUs);
    return Math.max((deadlineUs - readTime()) / 1000, 0) + 1;
  }

  private void receiveDatagrams() throws IOException {
    for (int count = 0; count < MAX_DATAGRAMS_PER_ITERATION; ++count) {
      buffer.clear();
      InetSocketAddress source = (InetSocketAddress) udpChannel.receive(buffer);
      if (source == null) return;
      boolean isIpv6 = source.getAddress() instanceof Inet6Address;
      Session.receiveDatagram(handle, readTime(), isIpv6, buffer, buffer.position());
    }
  }

  private void transferStreamData(Stream stream) {
    try {
      if (stream.takeConnection()) Session.notifyStreamConnected(handle, readTime(), stream.id);
      stream.flushQueue();
      buffer.clear();
      int size = stream.readData(buffer);
      if (size > 0) Session.receiveStream(handle, readTime(), stream.id, buffer, size);
    } catch (IOException error) {
      reportStreamError(stream.id, error);
    }
  }

  /** Returns false for an event that is for the listener. */
  private boolean performEvent(Event event) throws IOException {
    switch (event.type) {
      case SEND_DATAGRAM:
        sendDatagram(event);
        break;
      case REPLACE_UDP_SOCKETS:
        closeUdpChannel();
        break;
      case OPEN_STREAM:
      case WRITE_STREAM:
      case CLOSE_STREAM:
        performStreamEvent(event);
        break;
      case SIGNATURE_REQUESTED:
        startSignature(event, privateKey);
        break;
      case TOKEN_REQUESTED:
        startTokenRequest(event, tokenProvider);
        break;
      case RESOLVE_NAMES:
        isLookupDue = readTime() < nextLookupTimeUs;
        if (isLookupDue) break;
        nextLookupTimeUs = readTime() + MIN_LOOKUP_INTERVAL_US;
        return isClosed;
      default:
        if (isClosed) break;
        isClosed = event.type == Event.Type.CLIENT_FAILED;
        return false;
    }
    return true;
  }

  /** A hardware keystore can take seconds, during which the current flow must keep working. */
  private void startSignature(Event request, PrivateKey key) {
    startThread("sigedge-signature",
        () -> completeSignature(request.messageId, Session.signDigest(key, request.message)));
  }

  private void startTokenRequest(Event request, TokenProvider provider) {
    startThread(
        "sigedge-token", () -> provideToken(Session.fetchToken(provider, request.isRefused)));
  }

  private static void startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  private synchronized void completeSignature(long requestId, byte[] signature) {
    if (isClosed) return;
    Session.completeSignature(
        startUpdate(), readTime(), requestId, Session.copyToBuffer(signature), signature.length);
  }

  private synchronized void provideToken(ByteBuffer token) {
    if (!isClosed) Session.provideToken(startUpdate(), readTime(), token);
  }

  private void sendDatagram(Event event) {
    try {
      if (udpChannel == null) {
        udpChannel = DatagramChannel.open();
        udpChannel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        udpChannel.setOption(StandardSocketOptions.SO_RCVBUF, UDP_BUFFER_SIZE);
        udpChannel.setOption(StandardSocketOptions.SO_SNDBUF, UDP_BUFFER_SIZE);
      }
      udpChannel.send(ByteBuffer.wrap(event.message), event.destination);
    } catch (IOException | UnsupportedAddressTypeException error) {
      // The session treats it as a lost datagram.
      isLookupDue |= event.destination.getAddress() instanceof Inet4Address;
    }
  }

  private void closeUdpChannel() throws IOException {
    if (udpChannel != null) udpChannel.close();
    udpChannel = null;
  }

  private void performStreamEvent(Event event) {
    Stream stream = streams.get(event.streamId);
    try {
      if (event.type == Event.Type.OPEN_STREAM) {
        streams.put(event.streamId, new Stream(event, selector));
      } else if (stream != null && event.type == Event.Type.WRITE_STREAM) {
        stream.writeData(readTime(), event.message, getStatus().state != Status.State.CONNECTED);
      } else if (stream != null) {
        streams.remove(event.streamId).channel.close();
      }
    } catch (IOException | UnsupportedAddressTypeException error) {
      isLookupDue |= event.type == Event.Type.OPEN_STREAM
          && event.destination.getAddress() instanceof Inet4Address;
      reportStreamError(event.streamId, error);
    }
  }

  private void reportStreamError(long streamId, Exception error) {
    Session.notifyStreamClosed(handle, readTime(), streamId, Session.encodeTexts(error.toString()));
  }

  private synchronized void releaseResources() throws IOException {
    isClosed = true;
    Session.destroy(handle);
    handle = 0;
    for (SelectionKey key : selector.keys()) key.channel().close();
    selector.close();
  }
}
