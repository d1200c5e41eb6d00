package main

import (
	"log/slog"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/staff"
)

// openProvider returns nil for a gateway without --sign-in.
func (a *app) openProvider(file string, own *client.Profile, log *slog.Logger) (provider *staff.Provider, _ error) {
	if file == "" {
		return provider, nil
	}
	settings, err := staff.LoadSettings(file)
	if err != nil {
		return nil, wrongCall("--sign-in: %w", err)
	}
	if len(own.SaltSecret) == 0 { // Without one, anyone could work out the secrets that the gateway derives from it.
		return nil, wrongCall("--sign-in: %s holds no salt secret", own.Dir)
	}
	for _, group := range settings.Groups {
		if group.Profile == "" {
			continue
		}
		profile, err := client.LoadProfileWith(group.Profile, client.Options{Timeout: a.timeout, WithoutGovernanceKey: true})
		switch {
		case client.ResultOf(err) == client.NotNow:
			return nil, err
		case err != nil:
			return nil, wrongCall("--sign-in: the profile of the group %q: %w", group.Name, err)
		case profile.Name != own.Name:
			return nil, wrongCall("--sign-in: the group %q has a profile of %s, and this gateway is that of %s", group.Name, profile.Name, own.Name)
		}
	}
	return staff.NewProvider(settings, log), nil
}
