import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.security.KeyFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import org.sigedge.Client;
import org.sigedge.Config;
import org.sigedge.Event;

/** Connects the Java client to the pipes that measure_clients.py describes. */
public final class PipeClient {
  private static final FileOutputStream OUTPUT = new FileOutputStream(FileDescriptor.out);

  public static void main(String[] arguments) throws Exception {
    DataInputStream input = new DataInputStream(new BufferedInputStream(System.in, 1 << 16));
    byte[] frame = {'c'};
    byte[] state = null;
    while (true) {
      Client client = new Client(makeConfig(arguments, frame[0] == 't'), System::nanoTime);
      if (frame[0] == 'r' && !client.resume(state)) throw new IOException("cannot resume");
      Thread thread = new Thread(() -> runClient(client));
      thread.setDaemon(true);
      thread.start();
      while (true) {
        input.readFully(frame = new byte[Integer.reverseBytes(input.readInt())]);
        if (frame.length == 1) break;
        client.sendMessage(frame);
      }
      state = client.saveState();
      client.close();
      thread.join();
    }
  }

  private static Config makeConfig(String[] arguments, boolean usesToken) throws Exception {
    Config config = new Config();
    config.proxies = arguments[0];
    config.serviceName = arguments[1];
    config.authorityPem = Files.readString(Paths.get(arguments[4]));
    config.instance = "java";
    if (usesToken) {
      config.tokenProvider = isRefused -> arguments[5];
    } else {
      config.certificatePem = Files.readString(Paths.get(arguments[2]));
      String text = Files.readString(Paths.get(arguments[3])).replaceAll("-----.*-----", "");
      config.privateKey = KeyFactory.getInstance("EC").generatePrivate(
          new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(text)));
    }
    return config;
  }

  private static void runClient(Client client) {
    try {
      client.runEventLoop(PipeClient::handleEvent);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void handleEvent(Event event) {
    if (event.type != Event.Type.MESSAGE) return;
    ByteBuffer frame = ByteBuffer.allocate(4 + event.message.length).order(ByteOrder.LITTLE_ENDIAN);
    try {
      OUTPUT.write(frame.putInt(event.message.length).put(event.message).array());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
