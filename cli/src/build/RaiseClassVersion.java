import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Rewrites a jar of Java 5's classes as Java 8's, with stack maps. The JVM leaves the older kind out
 * of its cache, and would read and verify them at every start. See journal/starting-fast.md.
 */
final class RaiseClassVersion {
  public static void main(String[] args) throws Exception {
    Path jar = Path.of(args[0]);
    var modified = Files.getLastModifiedTime(jar);
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()});
        var zip = FileSystems.newFileSystem(jar);
        var entries = Files.walk(zip.getPath("/"))) {
      var classes =
          ClassFile.of(
              ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofClassLoading(loader)));
      ClassTransform raise =
          (builder, part) ->
              builder.with(
                  part instanceof ClassFileVersion
                      ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                      : part);
      ClassTransform addMaps = ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL);
      for (Path entry : entries.filter(it -> it.toString().endsWith(".class")).toList()) {
        var old = classes.parse(entry);
        if (old.majorVersion() < ClassFile.JAVA_6_VERSION) {
          Files.write(entry, classes.transformClass(old, raise.andThen(addMaps)));
        }
      }
    }
    // A new time would outdate the servers' caches.
    Files.setLastModifiedTime(jar, modified);
  }
}
