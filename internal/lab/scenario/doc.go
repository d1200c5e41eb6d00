// Package scenario tests the rules of trade from outside: whole trades, races and back-office work,
// through the command line and the SDK, on a network of real processes. It has only tests.
package scenario
