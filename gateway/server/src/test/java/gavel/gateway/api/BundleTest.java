package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BundleTest {
  private static Bundle withShared(String shared) {
    Map<String, String> files =
        Map.of(
            "/p/index.html", "<script type=\"module\" src=\"/p/main.js\"></script>",
            "/p/main.js",
                "import { a } from \"./a.js\";\nimport {\n  b,\n} from \"../c/b.js\";\n`$1${a}`;\n",
            "/p/a.js", "import { b } from \"../c/b.js\";\nexport const a = b;\nexport { b };\n",
            "/c/b.js", shared);
    return new Bundle("/p/index.html", path -> Objects.requireNonNull(files.get(path)));
  }

  @Test
  void eachModuleComesOnceAfterThoseThatItImports() {
    assertThat(withShared("export async function b() {}\n").html())
        .isEqualTo(
            """
            <script type="module">// /c/b.js
            const module0 = (() => {
            async function b() {}
            return { b };
            })();
            // /p/a.js
            const module1 = (() => {
            const { b } = module0;
            const a = b;

            return { a, b };
            })();
            // /p/main.js
            const module2 = (() => {
            const { a } = module1;
            const {
              b,
            } = module0;
            `$1${a}`;
            return {  };
            })();
            </script>\
            """);
  }

  @Test
  void commentsThatHaveTheirOwnLinesAreLeftOut() {
    String code = "export const b = [\n  /** @type {A} */ (1),\n  'http://a', // why\n];\n";
    assertThat(
            withShared("/**\n * Gone, 2 * 3.\n */\n  // Gone.\n" + code + "/** Gone. */\n").html())
        .contains(code.replace("export ", ""))
        .doesNotContain("Gone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "export let b;",
        "export default 1;",
        "import { a as c } from \"../p/a.js\";",
        "import { a } from \"../p/a.js\";",
        "'</SCRIPT>';"
      })
  void whatItCouldGetWrongIsRefused(String module) {
    assertThatThrownBy(() -> withShared(module)).isInstanceOf(IllegalStateException.class);
  }
}
