package governance

import (
	"slices"

	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// PlatformChange changes which platform keys may sign reports.
type PlatformChange struct {
	Accept []sig.PublicKey `json:"accept,omitempty"`
	Drop   []sig.PublicKey `json:"drop,omitempty"`
}

// CodeChange changes which releases nodes may run, and which version of the rules is in force.
type CodeChange struct {
	Accept       []Code   `json:"accept,omitempty"`
	Drop         []string `json:"drop,omitempty"`
	ApplyVersion int      `json:"apply_version,omitempty"`
}

func (r *Roster) changePlatforms(change PlatformChange) error {
	for _, key := range change.Accept {
		if err := key.Check(); err != nil {
			return rules.Refuse("bad-key", "platform key %s is unusable: %v", KeyText(key), err)
		}
		if slices.Contains(r.Platforms, key) {
			return rules.NotNow("no-change", "platform key %s is already accepted", KeyText(key))
		}
		r.Platforms = append(r.Platforms, key)
	}
	for _, key := range change.Drop {
		i := slices.Index(r.Platforms, key)
		if i < 0 {
			return rules.NotNow("platform-not-accepted", "platform key %s is not among those accepted", KeyText(key))
		}
		r.Platforms = slices.Delete(r.Platforms, i, i+1)
	}
	return nil
}

func (r *Roster) changeCodes(change CodeChange) error {
	index := func(version string) int {
		return slices.IndexFunc(r.Codes, func(c Code) bool { return c.Version == version })
	}
	for _, version := range change.Drop {
		i := index(version)
		if i < 0 {
			return rules.NotNow("code-not-accepted", "code version %.64q is not among those accepted", version)
		}
		r.Codes = slices.Delete(r.Codes, i, i+1)
	}
	for _, code := range change.Accept {
		if !versionPattern.MatchString(code.Version) {
			return rules.Refuse("malformed", "%.80q is not a code version: use 1 to 64 letters, digits and . _ + -", code.Version)
		}
		if index(code.Version) >= 0 {
			return rules.NotNow("no-change", "code version %s is already accepted", code.Version)
		}
		r.Codes = append(r.Codes, code)
	}
	if change.ApplyVersion != 0 {
		if change.ApplyVersion <= r.ApplyVersion {
			return rules.Refuse("apply-version", "version %d of apply is in force, and a vote can only raise it", r.ApplyVersion)
		}
		r.ApplyVersion = change.ApplyVersion
	}
	return nil
}

// Accepts tells whether a node may run with a code version, under a platform key.
func (r *Roster) Accepts(code string, platform sig.PublicKey) bool {
	return r.acceptsCode(code) && r.acceptsPlatform(platform)
}

func (r *Roster) acceptsCode(version string) bool {
	return slices.ContainsFunc(r.Codes, func(c Code) bool { return c.Version == version })
}

func (r *Roster) acceptsPlatform(key sig.PublicKey) bool { return slices.Contains(r.Platforms, key) }

// checkRunnable makes sure that no vote leaves the nodes unable to start, or to read the next entry.
func (r *Roster) checkRunnable() error {
	if len(r.Platforms) == 0 || len(r.Codes) == 0 {
		return rules.NotNow("nothing-accepted", "at least one platform key and one code version must be accepted, or no node could start")
	}
	if code, ok := find(r.Codes, func(c Code) bool { return c.Apply < r.ApplyVersion }); ok {
		return rules.NotNow("apply-version", "code version %s runs apply only up to version %d, so it cannot be accepted under version %d",
			code.Version, code.Apply, r.ApplyVersion)
	}
	return nil
}

// checkContinuity refuses to drop, in one step, all that the running nodes can show in their reports.
// They would shut each other out at once, and could never record a vote to undo it.
func (r *Roster) checkContinuity(before *Roster) error {
	keepsPlatform := slices.ContainsFunc(before.Platforms, r.acceptsPlatform)
	keepsCode := slices.ContainsFunc(before.Codes, func(old Code) bool { return r.acceptsCode(old.Version) })
	if !keepsPlatform || !keepsCode {
		return rules.NotNow("nothing-accepted", "it drops every platform key or every code version now accepted, so no node could start or stay; "+
			"accept the new one first, move the nodes to it, and then drop the old")
	}
	return nil
}
