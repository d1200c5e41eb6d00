"""SoftHSM and Chromium for the scripts in scripts ."""
import re
from trade4 import *


class SoftHSM:
    """Makes tokens with these labels, and puts tidewater-pkcs11 on the PATH."""

    def __init__(self, *labels):
        self.module = re.search(r"module-path=(\S+libsofthsm2\.so)", (CHECKOUT / "docs/keys.md").read_text())[1]
        need(os.path.exists(self.module) and shutil.which("softhsm2-util"), "SoftHSM is not installed")
        built = subprocess.run(["go", "build", "-o", TMP / "bin/tidewater-pkcs11", "./cmd/tidewater-pkcs11"], env={**os.environ, "CGO_ENABLED": "1"}, capture_output=True, text=True)
        need(built.returncode == 0, built.stderr[-300:])
        self.tokens, self.settings = TMP / "tokens", TMP / "softhsm.conf"
        self.tokens.mkdir()
        self.settings.write_text(f"directories.tokendir = {self.tokens}\n")
        os.environ.update(PATH=f"{TMP / 'bin'}:{os.environ['PATH']}", SOFTHSM2_CONF=str(self.settings), TIDEWATER_HSM_PIN="1234")
        for label in labels:
            subprocess.run(f"softhsm2-util --init-token --free --label {label} --pin 1234 --so-pin 5678".split(), check=True, capture_output=True)

    def uri(self, label):
        return f"pkcs11:token={label}?module-path={self.module}"

    def pull(self):
        self.tokens.rename(TMP / "pulled")
        self.tokens.mkdir()

    def put_back(self):
        (TMP / "pulled").rename(self.tokens)

    def hang(self):
        """The module now blocks as it starts, like that of an HSM which is out of reach."""
        self.settings.unlink()
        os.mkfifo(self.settings)
        cleanup.callback(lambda: os.close(os.open(self.settings, os.O_RDWR)))


def in_console(gateway, token, page, script, **values):
    """Signs in to the console in Chromium, and runs JavaScript that has page, tidewater(...) and the values. Returns what that returns."""
    playwright = pathlib.Path(os.environ.get("PLAYWRIGHT_CORE", CHECKOUT / "web/console/node_modules/playwright-core"))
    need(playwright.exists(), "run npm ci in web/console, or name playwright-core's folder in PLAYWRIGHT_CORE")
    need(shutil.which("chromium"), "Chromium is not installed")
    quoted = lambda value: json.dumps(value, default=str)
    done = subprocess.run(["node", "-e", f"""
        const {{ {", ".join(values)} }} = {quoted(values)};
        const tidewater = (...args) => require("child_process").execFileSync({quoted(binary())}, args, {{ encoding: "utf8" }});
        (async () => {{
          const browser = await require({quoted(playwright)}).chromium.launch({{
            executablePath: {quoted(shutil.which("chromium"))}, args: ["--disable-gpu", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"] }});
          try {{
            const page = await browser.newPage();
            await page.goto({quoted(f"{gateway.url}/#{page}")});
            await page.getByLabel("Access token").fill({quoted(token)});
            await page.getByRole("button", {{ name: "Sign in" }}).click();
            const press = (name) => page.getByRole("button", {{ name, exact: true }}).last().click();
            console.log(JSON.stringify(await (async () => {{ {script} }})()));
          }} finally {{ await browser.close(); }}
        }})();"""], capture_output=True, text=True)
    need(done.returncode == 0, done.stderr[-900:])
    return json.loads(done.stdout)
