package scram_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	reference "github.com/xdg-go/scram"

	"github.com/pgrekey/pgrekey/internal/pg/scram"
)

func formatVerifier(t testing.TB, password string) string {
	client, err := reference.SHA256.NewClient("user", password, "")
	require.NoError(t, err)
	stored, err := client.GetStoredCredentialsWithError(reference.KeyFactors{Salt: "salt", Iters: 4096})
	require.NoError(t, err)
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$4096:%s$%s:%s", encode([]byte("salt")), encode(stored.StoredKey), encode(stored.ServerKey))
}

func createVerifier(t testing.TB, password string) *scram.Verifier {
	verifier, err := scram.ParseVerifier(formatVerifier(t, password))
	require.NoError(t, err)
	return verifier
}

// authenticate runs an independent client against verifier.
func authenticate(t *testing.T, verifier *scram.Verifier, password string) (scram.Keys, error) {
	client, err := reference.SHA256.NewClient("user", password, "")
	require.NoError(t, err)
	conversation := client.NewConversation()
	clientFirst, err := conversation.Step("")
	require.NoError(t, err)
	exchange, err := scram.StartServerExchange(verifier, clientFirst)
	require.NoError(t, err)
	clientFinal, err := conversation.Step(exchange.Challenge)
	require.NoError(t, err)
	keys, serverFinal, err := exchange.VerifyProof(clientFinal)
	if err == nil {
		_, err = conversation.Step(serverFinal)
	}
	return keys, err
}

func TestServerExchange_VerifyProof(t *testing.T) {
	t.Parallel()
	_, err := authenticate(t, createVerifier(t, "secret"), "secret")
	require.NoError(t, err)
	for _, verifier := range []*scram.Verifier{createVerifier(t, "other"), scram.NewMockVerifier("secret", "user")} {
		_, err = authenticate(t, verifier, "secret")
		require.ErrorIs(t, err, scram.ErrWrongPassword)
	}
}

func TestClientExchange_ComputeProof(t *testing.T) {
	t.Parallel()
	verifier := createVerifier(t, "secret")
	keys, err := authenticate(t, verifier, "secret")
	require.NoError(t, err)

	client, clientFirst := scram.StartClientExchange(keys)
	server, err := scram.StartServerExchange(verifier, clientFirst)
	require.NoError(t, err)
	require.ErrorIs(t, client.VerifySignature(""), scram.ErrWrongPassword)
	clientFinal, err := client.ComputeProof(server.Challenge)
	require.NoError(t, err)
	_, serverFinal, err := server.VerifyProof(clientFinal)
	require.NoError(t, err)
	require.NoError(t, client.VerifySignature(serverFinal))
	require.ErrorIs(t, client.VerifySignature(serverFinal+"="), scram.ErrWrongPassword)

	otherServer, err := scram.StartServerExchange(verifier, clientFirst)
	require.NoError(t, err)
	_, _, err = otherServer.VerifyProof(clientFinal)
	require.ErrorIs(t, err, scram.ErrMalformed, "a proof must not be replayable")
}

// FuzzExchange checks that no message authenticates without the password.
func FuzzExchange(f *testing.F) {
	f.Add("n,,n=,r=abc", "c=biws,r=abc,p=AAAA")
	f.Add(formatVerifier(f, "secret"), "r=abc,s=c2FsdA==,i=4096")
	verifier := createVerifier(f, "secret")
	f.Fuzz(func(t *testing.T, first, second string) {
		parsed, err := scram.ParseVerifier(first)
		require.Equal(t, err == nil, parsed != nil)
		if exchange, err := scram.StartServerExchange(verifier, first); err == nil {
			_, _, err = exchange.VerifyProof(second)
			require.Error(t, err)
		}
		client, _ := scram.StartClientExchange(scram.Keys{})
		_, err = client.ComputeProof(second)
		require.Error(t, err)
	})
}
