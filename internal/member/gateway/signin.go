package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/member/staff"
)

const maxSignIns = 64 // requests of the sign-in in flight, which anyone may make

// isProviderToken goes by the form: a JWT has two dots, and a named token has one.
func (c *call) isProviderToken() bool { return c.Staff != nil && strings.Count(c.secret, ".") == 2 }

// identifyPerson gives the caller what a named token with the rights of their groups would have.
func (c *call) identifyPerson() (err error) {
	if c.person, err = c.Staff.Verify(c.ctx, c.secret); err != nil {
		return c.turnAway(fmt.Errorf("the identity provider's token is not taken: %w", err))
	}
	if len(c.person.Groups) == 0 {
		return refuse(http.StatusForbidden, "no-group", "the token's claim %q puts %s in no group that this gateway admits", c.Staff.GroupsClaim, c.person.Name)
	}
	role := c.person.Role(c.isAboutApproving())
	c.named = &NamedToken{Name: c.person.Name, Limits: role.Limits, Governs: role.Governs, Profile: role.Profile}
	c.scope = c.named.scope()
	return nil
}

// isAboutApproving picks the requests for which a person who may both write and approve uses the approving group's key.
func (c *call) isAboutApproving() bool {
	path := c.r.URL.Path
	return strings.HasSuffix(path, "/instructions/approve") || strings.HasSuffix(path, "/instructions/cancel") ||
		path == "/v1/steps" && c.r.URL.Query().Get("kind") == "instruction"
}

func (c *call) checkUnexpired() error {
	if time.Now().After(c.person.Expiry) {
		return c.turnAway(errors.New("the identity provider's token is expired"))
	}
	return nil
}

func (c *call) turnAway(why error) error {
	if errors.Is(why, staff.ErrUnreachable) {
		return notNow("identity-provider", "%v", why)
	}
	c.w.Header().Set("WWW-Authenticate", "Bearer")
	return refuse(http.StatusUnauthorized, "token", "%.500v", why)
}

// derive returns a value that each of the member's gateways can work out, and no other member.
func (g *Gateway) derive(purpose string, parts ...string) []byte {
	mac := hmac.New(sha256.New, g.Client.Profile().SaltSecret)
	fmt.Fprintf(mac, "tidewater sign-in %q %q", purpose, parts)
	return mac.Sum(nil)
}

// signInRoutes serve the console before it has a token. They are no part of the API.
func signInRoutes() map[string]*route {
	routes := map[string]*route{}
	for _, r := range []*route{
		get("/sign-in", "signInOffered", "", func(c *call, _ *struct{}) (map[string]bool, error) {
			return map[string]bool{"offered": c.Staff != nil}, nil
		}),
		post(readScope, "/sign-in/begin", "beginSignIn", "", (*call).beginSignIn),
		post(readScope, "/sign-in/finish", "finishSignIn", "", (*call).finishSignIn),
	} {
		routes[r.path] = r.locally()
	}
	return routes
}

func (c *call) serveSignIn() (any, error) {
	if c.r.Method == http.MethodPost && c.Staff == nil {
		return nil, refuse(http.StatusNotFound, "no-endpoint", "this gateway was started without --sign-in")
	}
	if err := c.take(c.signIns, 1, "sign-ins"); err != nil {
		return nil, err
	}
	return c.route.serve(c)
}

type signInRequest struct {
	ReturnTo string `json:"return_to"`
	Afresh   bool   `json:"afresh,omitempty"`
}

func (c *call) beginSignIn(in *signInRequest) (map[string]any, error) {
	attempt, page, err := c.Staff.Begin(c.ctx, in.ReturnTo, in.Afresh)
	if err != nil {
		return nil, c.turnAway(err)
	}
	return map[string]any{"attempt": attempt, "page": page}, nil
}

type signInCode struct {
	Attempt staff.Attempt `json:"attempt"`
	Code    string        `json:"code"`
}

func (c *call) finishSignIn(in *signInCode) (map[string]string, error) {
	token, err := c.Staff.Finish(c.ctx, in.Attempt, in.Code)
	if err != nil {
		return nil, c.turnAway(err)
	}
	return map[string]string{"token": token}, nil
}
