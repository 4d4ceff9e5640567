// Waits for a file, and says so once its loop is hot.
public class Poll {
  public static void main(String[] names) throws Exception {
    for (int looks = 0; !new java.io.File(names[0]).exists(); Thread.sleep(1))
      if (++looks == 1000) System.err.println("waiting");
  }
}
